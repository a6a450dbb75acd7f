package place

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestADownloadGoesOnWhereItBroke(t *testing.T) {
	const object = "0123456789"
	for _, bytesPerTry := range []int64{3, 0} {
		rest := func(left int64) (io.ReadCloser, error) {
			some := io.LimitReader(strings.NewReader(object[int64(len(object))-left:]), bytesPerTry)
			return io.NopCloser(io.MultiReader(some, iotest.ErrReader(io.ErrUnexpectedEOF))), nil
		}
		got, err := io.ReadAll(&download{ReadCloser: io.NopCloser(strings.NewReader("")), left: int64(len(object)), rest: rest})
		if whole := err == nil && string(got) == object; bytesPerTry > 0 && !whole || bytesPerTry == 0 && err == nil {
			t.Errorf("with %d bytes a try: %q, %v", bytesPerTry, got, err)
		}
	}
}

func TestABucketNeedsANameAnEndpointAndKeys(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	for _, unset := range []string{"AWS_ENDPOINT_URL_S3", "AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE", "AWS_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(unset, "")
	}
	for _, c := range []struct{ name, endpoint, key, want string }{
		{"s3://", "http://localhost:1", "k", "cannot be empty"},
		{"s3://bucket", "localhost:1", "k", "AWS_ENDPOINT_URL must"},
		{"s3://bucket", "http://localhost:1/bucket", "k", "AWS_ENDPOINT_URL must"},
		{"s3://bucket", "http://localhost:1", "", "there are no keys"},
		{"S3://bucket/a/b/", "http://localhost:1/", "k", "s3://bucket/a/b"},
	} {
		t.Setenv("AWS_ENDPOINT_URL", c.endpoint)
		t.Setenv("AWS_ACCESS_KEY_ID", c.key)
		t.Setenv("AWS_SECRET_ACCESS_KEY", c.key)
		if p, err := Parse(c.name); err == nil && p.String() != c.want || err != nil && !strings.Contains(err.Error(), c.want) { // which connects to nothing
			t.Errorf("%+v: got %v, %v", c, p, err)
		}
	}
}
