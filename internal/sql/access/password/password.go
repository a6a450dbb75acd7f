// Package password makes and checks SCRAM-SHA-256 verifiers (RFC 5802), in the form in which
// PostgreSQL stores them. The cluster never stores a password itself.
package password

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
	"github.com/xdg-go/stringprep"
	"golang.org/x/text/unicode/norm"

	"ledgerline/internal/base/pgerr"
)

const (
	prefix = "SCRAM-SHA-256$"

	// These are PostgreSQL's.
	iterations = 4096
	saltBytes  = 16

	// maxIterations bounds the work of Matches, which anyone who knows a user's name can cause.
	maxIterations = 100_000
	// maxBytes bounds the work of SASLprep, which cannot be interrupted and can take fifty times a password's memory.
	maxBytes = 1024
)

var (
	verifierForm = regexp.MustCompile(`^SCRAM-SHA-256\$(\d+):([^$]{1,128})\$([^:]{44}):(.{44})$`)
	md5Form      = regexp.MustCompile(`^md5[0-9a-f]{32}$`)
)

// Verifier returns what to store for the text of a PASSWORD clause. As in PostgreSQL, that text may
// be a verifier already, which is what psql's \password sends, and an empty one means no password.
func Verifier(text string) (string, error) {
	switch {
	case text == "":
		return "", nil
	case md5Form.MatchString(text):
		return "", pgerr.Unsupported("an MD5 password")
	case strings.HasPrefix(text, prefix):
		if _, ok := parse(text); !ok {
			return "", pgerr.New(pgerr.InvalidParameterValue, "invalid SCRAM verifier")
		}
		return text, nil
	}
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	keys, err := derive(text, scram.KeyFactors{Salt: string(salt), Iters: iterations})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("%s%d:%s$%s:%s", prefix, iterations, encode(salt), encode(keys.StoredKey), encode(keys.ServerKey)), err
}

// beforeNormalizing is SASLprep (RFC 4013) as PostgreSQL and libpq have it. They map U+200B to a space and
// drop U+1806, and judge the characters before they normalize them.
var beforeNormalizing = stringprep.Profile{
	Mappings:  append([]stringprep.Mapping{{'\u200B': {' '}, '\u1806': {}}}, stringprep.SASLprep.Mappings...),
	Prohibits: stringprep.SASLprep.Prohibits,
	CheckBiDi: true,
}

// derive uses a password as it is if SASLprep refuses it or leaves nothing of it, as PostgreSQL and its drivers do.
func derive(password string, factors scram.KeyFactors) (scram.StoredCredentials, error) {
	if len(password) > maxBytes {
		return scram.StoredCredentials{}, pgerr.New(pgerr.ProgramLimitExceeded, "a password can have at most %d bytes", maxBytes)
	}
	if prepared, err := beforeNormalizing.Prepare(password); err == nil && prepared != "" {
		password = norm.NFKC.String(prepared)
		if strings.Contains(password, norm.GraphemeJoiner) { // package norm has added it, and no client would
			return scram.StoredCredentials{}, pgerr.New(pgerr.ProgramLimitExceeded, "a password can have at most 30 combining characters in a row")
		}
	}
	client, err := scram.SHA256.NewClientUnprepped("", password, "")
	if err != nil {
		return scram.StoredCredentials{}, err
	}
	return client.GetStoredCredentialsWithError(factors)
}

func parse(verifier string) (keys scram.StoredCredentials, ok bool) {
	parts := verifierForm.FindStringSubmatch(verifier)
	if parts == nil {
		return keys, false
	}
	var decoded [3][]byte
	for i, part := range parts[2:] {
		var err error
		if decoded[i], err = base64.StdEncoding.DecodeString(part); err != nil {
			return keys, false
		}
	}
	keys.Iters, _ = strconv.Atoi(parts[1])
	keys.Salt, keys.StoredKey, keys.ServerKey = string(decoded[0]), decoded[1], decoded[2]
	return keys, keys.Iters >= 1 && keys.Iters <= maxIterations
}

// Keys returns the keys in a user's verifier. If the verifier is empty, it makes up keys that no
// password matches. Their salt depends only on the user's name and the cluster's secret, so a
// client cannot tell from it whether the user exists.
func Keys(verifier, user string, secret uint64) scram.StoredCredentials {
	if keys, ok := parse(verifier); ok {
		return keys
	}
	salt := hmac.New(sha256.New, binary.BigEndian.AppendUint64(nil, secret))
	salt.Write([]byte(user))
	unknown := make([]byte, sha256.Size)
	rand.Read(unknown)
	return scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: string(salt.Sum(nil)[:saltBytes]), Iters: iterations}, StoredKey: unknown, ServerKey: unknown,
	}
}

// Matches reports whether a password that a client has sent in full, as over HTTPS, has the given keys.
func Matches(keys scram.StoredCredentials, password string) bool {
	derived, err := derive(password, keys.KeyFactors)
	return err == nil && hmac.Equal(derived.StoredKey, keys.StoredKey)
}
