package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/config"
)

const amazon, service = "https://s3.amazonaws.com", "S3"

// configuredProfile returns the name of the profile whose store configuredStore returns. The keys must be of the same,
// and their library knows fewer of the variables that can name it.
func configuredProfile() (string, error) {
	env, err := config.NewEnvConfig()
	return cmp.Or(env.SharedConfigProfile, config.DefaultSharedConfigProfile), err
}

// configuredStore returns the endpoint and the region that AWS's tools would use: those of the environment,
// or else those of the profile. It reads only the environment and the shared files.
func configuredStore() (endpoint *url.URL, region string, err error) {
	ctx := context.Background()
	env, err := config.NewEnvConfig()
	if err != nil {
		return nil, "", err
	}
	profile, err := config.LoadSharedConfigProfile(ctx, cmp.Or(env.SharedConfigProfile, config.DefaultSharedConfigProfile), func(o *config.LoadSharedConfigOptions) {
		o.ConfigFiles = []string{cmp.Or(env.SharedConfigFile, config.DefaultSharedConfigFilename())}
		o.CredentialsFiles = []string{cmp.Or(env.SharedCredentialsFile, config.DefaultSharedCredentialsFilename())}
	})
	// Only the default profile may be missing. To go on without one that was named could send the backup to Amazon.
	if _, missing := errors.AsType[config.SharedConfigProfileNotExistError](err); err != nil && (!missing || env.SharedConfigProfile != "") {
		return nil, "", err
	}
	ofEnv, _, envErr := env.GetServiceBaseEndpoint(ctx, service)
	ofProfile, _, profileErr := profile.GetServiceBaseEndpoint(ctx, service)
	if err := cmp.Or(envErr, profileErr); err != nil {
		return nil, "", err
	}
	given := cmp.Or(ofEnv, env.BaseEndpoint, ofProfile, profile.BaseEndpoint, amazon)
	endpoint, err = url.Parse(given)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, "", fmt.Errorf("a profile's endpoint_url or AWS_ENDPOINT_URL must have the form https://host or http://host:port, not %q", given)
	}
	return endpoint, cmp.Or(env.Region, profile.Region), nil
}
