package password

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
)

// The verifiers are from libpq's PQencryptPasswordConn.
func TestPasswordsArePreparedAsInPostgres(t *testing.T) {
	for text, verifier := range map[string]string{
		"plain":               "SCRAM-SHA-256$4096:KmFofPw+O7vDIAPQiRSlqw==$lp9n7AWw1mxIp/XIo5dqOcxifNIQrOXfjgDkZfeGhyU=:V3aPmuqE4rUDmie6nwzaYJDjdnlVvPuYf03ueNQcmUU=",
		"a\u200Bb":            "SCRAM-SHA-256$4096:FnkxUMkkHN7UH9KwKI/fpg==$j9DcSrTvQe4Kug5v0bL0Xka9pGXD1mEj11+ov8lm+aA=:MLInbSPbXTictrvf8W4LCNH/iB2c8E5HKzSzMnz/0bI=",
		"a\u1D2Cb":            "SCRAM-SHA-256$4096:h0hywmVYT3hiLO1BhPxFSw==$voJDw3/ELCfh/h6POjVElvs+0EUiCV8mHQZppP49GmY=:KSzNynUdu71HcC7ieEjEXWc+fuH/4pByrSgjPIZr/jE=",
		"a\u2C7Cb":            "SCRAM-SHA-256$4096:Ou69pv3lpVCN3yktn4cwVQ==$q1CZh5fc2z42b1xW/QRw6TlXbpjq0WVaeE/l1HmbFAU=:EGepdNj0I3VbGYsrTOWgAVl7h9RwhmD1eoc2py0z9Zk=",
		"\u00AD":              "SCRAM-SHA-256$4096:GL7W2wxG7Ke8eA45UrN8vA==$LoDgVh+s24de9W+dyKk3ya+bOIqaHMSsqShcsLWo7NU=:g1O1oZGQ2UzzMGTkIHzzfIM+auGbUmuKAcIFDz3GzyQ=",
		"a\u1806b":            "SCRAM-SHA-256$4096:h8PavKmvuhIp0XjwLAfNVg==$CdNViHehr8dW1v14+WN2Gl4FDrJthnJEzaRRZ2D7hz8=:Hp+oqBVT/IOoG5+FbTJ+yBQb8jphfvx1WBziwhVMOJw=",
		"\u2168\u00A0e\u0301": "SCRAM-SHA-256$4096:wkqGF3kLERGDXhWPUOODYw==$b7tpFFS9yV/VVGlBqh69F93QwGi71gkYbfkdPxrtufg=:G5O2TX3hLqyvrwyeSXfVBMgs36gVPfRao9ApuSVq2A0=",
		"\u05D0\u2122\u05D0":  "SCRAM-SHA-256$4096:jzyli/z90d3yDcQgpLNIxA==$cbJw+3XeZ7n43WltwIH7I1m9z3TTqNBDIARhVAJQWmg=:C5tmU30hS0LO5ilDlG5OIIeMBSyF1djk/oQKUN4o3qM=",
		"a\u0340":             "SCRAM-SHA-256$4096:oZgebb9vYUMex7HT1HUeuQ==$sPYeNiKab5pZn9RPCjcZbVixBS6HAN6Yrf7svmvr/yk=:rji8/04ZqJd7CThWsbR0D4NS5MZ4y89lhFkWwFaEQco=",
		"\u05D0a\u00AA":       "SCRAM-SHA-256$4096:qbkThLWg9eCCzxrrJZpACw==$6dfn8IbPDImWAhWAh1KuTMFtpNVkIFjIGdVMi/s9jyk=:1qpMj5N3e5Mq43efR6EPthNaADl85iYCxuTMi2mb6WQ=",
	} {
		if !Matches(Keys(verifier, "", 0), text) {
			t.Errorf("%+q has other keys", text)
		}
	}
	if _, err := Verifier("a" + strings.Repeat("\u0301", 40)); !pgerr.Is(err, pgerr.ProgramLimitExceeded) {
		t.Errorf("a password that could never log in: %v", err)
	}
}
