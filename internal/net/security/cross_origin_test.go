package security

import "testing"

func TestAllowedOriginsMustBeExact(t *testing.T) {
	valid := []string{"https://ops.example.com", "http://localhost:5173", "https://[::1]:8443"}
	if err := CheckAllowedOrigins(valid, "certs"); err != nil {
		t.Error(err)
	}
	if CheckAllowedOrigins(valid, "") == nil {
		t.Error("origins were accepted without --certs-dir")
	}
	for _, origin := range []string{"*", "null", "", "ops.example.com", "https://*.example.com", "https://ops.example.com/", "https://Ops.example.com", "https://a:443", "https://u@a", "file://a"} {
		if CheckAllowedOrigins([]string{origin}, "certs") == nil {
			t.Errorf("the origin %q was accepted", origin)
		}
	}
}
