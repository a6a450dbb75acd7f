package expr

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"hash"
	"regexp"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/crypto/blowfish" //lint:ignore SA1019 it is what bcrypt is made of, and package bcrypt takes no salt

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// This file has the extensions pgcrypto, without its ciphers, and uuid-ossp.

var cryptoFunctions = []builtin{
	{"digest(text, text) bytea v6", partial2(digest)},
	{"digest(bytea, text) bytea v6", partial2(digest)},
	{"hmac(text, text, text) bytea v6", partial3(keyedDigest)},
	{"hmac(bytea, bytea, text) bytea v6", partial3(keyedDigest)},
	{"gen_random_bytes(int4) bytea volatile v6", partial1(func(n int64) (string, error) {
		if n < 1 || n > 1024 {
			return "", pgerr.New(pgerr.ExternalRoutineException, "Length not in range")
		}
		return string(randomBytes(int(n))), nil
	})},
	{"gen_salt(text, ?int4) text volatile v6", newSalt},
	{"crypt(text, text) text v6", metered2(crypt)},
}

var uuidFunctions = []builtin{
	{"uuid_generate_v4() uuid volatile v6", total0(randomUUID)},
	{"uuid_generate_v1 uuid_generate_v1mc() uuid volatile v6", func(*Env, Args) (datum.Datum, error) {
		id, err := uuid.NewUUID()
		copy(id[10:], randomBytes(6)) // in place of the machine's address, and marked as none
		id[10] |= 3
		return datum.NewUUID(id), err
	}},
	{"uuid_generate_v3(uuid, text) uuid copies=1 v6", namedUUID(uuid.NewMD5)},
	{"uuid_generate_v5(uuid, text) uuid copies=1 v6", namedUUID(uuid.NewSHA1)},
	{"uuid_nil() uuid v6", fixedUUID(uuid.Nil)},
	{"uuid_ns_dns() uuid v6", fixedUUID(uuid.NameSpaceDNS)},
	{"uuid_ns_url() uuid v6", fixedUUID(uuid.NameSpaceURL)},
	{"uuid_ns_oid() uuid v6", fixedUUID(uuid.NameSpaceOID)},
	{"uuid_ns_x500() uuid v6", fixedUUID(uuid.NameSpaceX500)},
}

func fixedUUID(id uuid.UUID) evalFunc { return total0(func() string { return string(id[:]) }) }

func namedUUID(hash func(uuid.UUID, []byte) uuid.UUID) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		return datum.NewUUID(hash(uuid.UUID([]byte(a.At(0).Text())), []byte(a.At(1).Text()))), nil
	}
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

var hashes = map[string]func() hash.Hash{"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New}

func sumBy(name, data string, start func(func() hash.Hash) hash.Hash) (string, error) {
	algorithm := hashes[strings.ToLower(name)]
	if algorithm == nil {
		return "", pgerr.New(pgerr.InvalidParameterValue, "Cannot use %.60q: No such hash algorithm", name)
	}
	h := start(algorithm)
	h.Write([]byte(data))
	return string(h.Sum(nil)), nil
}

func digest(data, name string) (string, error) {
	return sumBy(name, data, func(algorithm func() hash.Hash) hash.Hash { return algorithm() })
}

func keyedDigest(data, key, name string) (string, error) {
	return sumBy(name, data, func(algorithm func() hash.Hash) hash.Hash { return hmac.New(algorithm, []byte(key)) })
}

var (
	bcryptDigits = base64.NewEncoding("./ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789").WithPadding(base64.NoPadding)
	bcryptSalt   = regexp.MustCompile(`^(\$2a\$(0[4-9]|[12]\d|3[01])\$)([./A-Za-z0-9]{22})`)
	errNotBcrypt = pgerr.Unsupported("a salt of another kind than bf")
)

func newSalt(_ *Env, a Args) (datum.Datum, error) {
	cost := a.or(1, datum.NewInt(6)).Int()
	if !strings.EqualFold(a.At(0).Text(), "bf") {
		return datum.Null, errNotBcrypt
	} else if cost < 4 || cost > 31 {
		return datum.Null, pgerr.New(pgerr.InvalidParameterValue, "gen_salt: Incorrect number of rounds")
	}
	return datum.NewText(fmt.Sprintf("$2a$%02d$%s", cost, bcryptDigits.EncodeToString(randomBytes(16)))), nil
}

// crypt is bcrypt, in rounds that can be cancelled.
func crypt(env *Env, password, setting string) (string, error) {
	const roundWork = 60_000
	parts := bcryptSalt.FindStringSubmatch(setting)
	if parts == nil {
		return "", errNotBcrypt
	}
	cost, _ := strconv.Atoi(parts[2])
	salt, _ := bcryptDigits.DecodeString(parts[3])
	key := []byte(password + "\x00")
	cipher, err := blowfish.NewSaltedCipher(key, salt)
	if err != nil {
		return "", err
	}
	for range 1 << cost {
		env.step(roundWork)
		blowfish.ExpandKey(key, cipher)
		blowfish.ExpandKey(salt, cipher)
	}
	sum := []byte("OrpheanBeholderScryDoubt")
	for i := range 3 * 64 {
		cipher.Encrypt(sum[i%3*8:], sum[i%3*8:])
	}
	return parts[1] + bcryptDigits.EncodeToString(salt) + bcryptDigits.EncodeToString(sum[:23]), nil
}
