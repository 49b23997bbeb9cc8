package security

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestExpirationCoversTheAuthorityAndIsLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := newTestAuthority(t)
		// Another tool may issue a certificate that outlasts its CA.
		expiration, options := authority.keyPair.Leaf.NotAfter, authority.options
		options.Lifetime, options.ShouldOverwrite = 2*time.Until(expiration), true
		authority.keyPair.Leaf.NotAfter = expiration.Add(options.Lifetime)
		testkit.RequireNoError(t, authority.IssueNode([]string{"127.0.0.1"}, options))

		var log strings.Builder
		guard, err := NewGuard(Config{CertsDirectory: options.Directory, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		testkit.RequireNoError(t, err)
		for expectedCount := range 3 {
			if actual := guard.GetExpiration(); !actual.Equal(expiration) {
				t.Errorf("the expiration is %s, expected the CA's, %s", actual, expiration)
			}
			if count := strings.Count(log.String(), "has expired"); count != min(expectedCount, 1) {
				t.Errorf("the log is %q at %s", log.String(), time.Now())
			}
			time.Sleep(options.Lifetime)
		}
	})
}

func TestCertificateThatWasNotYetValidIsLoadedLater(t *testing.T) {
	var authority testAuthority
	var renewed [2]string
	outer := t
	// Each bubble starts at the same time.
	synctest.Test(t, func(t *testing.T) {
		authority = newTestAuthority(outer)
		options := IssueOptions{Directory: t.TempDir(), Lifetime: time.Hour}
		time.Sleep(validityBackdating + time.Minute)
		testkit.RequireNoError(t, authority.IssueNode([]string{"127.0.0.1"}, options))
		issued := testAuthority{options: options}
		renewed = [2]string{issued.readFile(t, "node.crt"), issued.readFile(t, "node.key")}
	})
	synctest.Test(t, func(t *testing.T) {
		guard, err := NewGuard(Config{CertsDirectory: authority.options.Directory})
		testkit.RequireNoError(t, err)
		firstExpiration := guard.GetExpiration()
		authority.writeFile(t, "node.crt", renewed[0])
		authority.writeFile(t, "node.key", renewed[1])
		for _, isValid := range []bool{false, true} {
			time.Sleep(40 * time.Second)
			if expiration := guard.GetExpiration(); expiration.After(firstExpiration) != isValid {
				t.Errorf("the expiration is %s at %s", expiration, time.Now())
			}
		}
	})
}
