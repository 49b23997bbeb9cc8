package cli

import (
	"encoding/json"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		`Zürich "東京" \ 🚢`:      `Zürich "東京" \ 🚢`,
		"\x1b[2J\t\n\x7f":      `\x1b[2J\t\n\x7f`,
		"\u009b\u202e\xff\xc3": `\u009b\u202e\xff\xc3`,
	} {
		if actual := escapeText(text); actual != expected {
			t.Errorf("got %s, expected %s", actual, expected)
		}
	}
}

func FuzzOutputHasNoControlCharacters(f *testing.F) {
	f.Add("\x1b]0;\a\u009b\u202e\U000e0001<é>")
	f.Add("\x9b")
	f.Fuzz(func(t *testing.T, text string) {
		var encoded strings.Builder
		testkit.RequireNoError(t, printJSON(&encoded, text))
		for _, output := range []string{escapeText(text), strings.TrimSuffix(encoded.String(), "\n")} {
			if !utf8.ValidString(output) || strings.ContainsFunc(output, func(character rune) bool { return !strconv.IsGraphic(character) }) {
				t.Errorf("%q is printed as %q", text, output)
			}
		}
		var decoded string
		if err := json.Unmarshal([]byte(encoded.String()), &decoded); err != nil || utf8.ValidString(text) && decoded != text {
			t.Errorf("the JSON of %q decodes to %q, %v", text, decoded, err)
		}
	})
}

func TestJoinShellWords(t *testing.T) {
	output, err := exec.Command("sh", "-c", joinShellWords("printf", "[%s]", "my demo", "it's", "$HOME&", "", "--a=b")).Output()
	if expected := "[my demo][it's][$HOME&][][--a=b]"; err != nil || string(output) != expected {
		t.Errorf("got %s, %v; expected %s", output, err, expected)
	}
}
