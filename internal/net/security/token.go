package security

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
)

// tokenPrefix lets secret scanners recognize a token.
const tokenPrefix = "tdm_"

// tokenHash is what nodes store of a token. Tokens are random, so a fast unsalted hash suffices.
type tokenHash [sha256.Size]byte

func hashToken(token string) tokenHash { return sha256.Sum256([]byte(token)) }

// tokenRecord is one line of the tokens file: "NAME ROLE HASH", and the attributes of its Limits.
type tokenRecord struct {
	*identity
	hash tokenHash
}

// CreateToken records the hash of a new token in the tokens file of directory, and returns the token.
func CreateToken(directory, name string, role Role, limits Limits) (string, error) {
	client, err := newClientIdentity(name, role, limits)
	if err != nil {
		return "", err
	}
	token := tokenPrefix + rand.Text()
	err = updateTokenRecords(directory, func(records []tokenRecord) ([]tokenRecord, error) {
		if findTokenRecord(records, name) >= 0 {
			return nil, fmt.Errorf("a token named %q already exists in %s; revoke it first", name, directory)
		}
		return append(records, tokenRecord{identity: client, hash: hashToken(token)}), nil
	})
	if err != nil {
		return "", err
	}
	return token, nil
}

// RevokeToken removes the named token from the tokens file of directory.
func RevokeToken(directory, name string) error {
	return updateTokenRecords(directory, func(records []tokenRecord) ([]tokenRecord, error) {
		index := findTokenRecord(records, name)
		if index < 0 {
			return nil, fmt.Errorf("no token named %q exists in %s", name, directory)
		}
		return slices.Delete(records, index, index+1), nil
	})
}

func findTokenRecord(records []tokenRecord, name string) int {
	return slices.IndexFunc(records, func(record tokenRecord) bool { return record.name == name })
}

func newClientIdentity(name string, role Role, limits Limits) (*identity, error) {
	if _, err := ParseClientRole(role.String()); err != nil {
		return nil, err
	}
	if err := validateName(name); err != nil {
		return nil, err
	}
	return newIdentity(name, role, limits)
}

// updateTokenRecords locks the directory, so that a concurrent update cannot undo a revocation.
func updateTokenRecords(directory string, update func([]tokenRecord) ([]tokenRecord, error)) error {
	lock, err := atomicfile.LockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	records, err := readTokenRecords(directory)
	if err != nil {
		return err
	}
	if records, err = update(records); err != nil {
		return err
	}
	var content []byte
	for _, record := range records {
		fields := append([]string{record.name, record.role.String(), hex.EncodeToString(record.hash[:])}, record.limits.encodeAttributes()...)
		content = fmt.Appendln(content, strings.Join(fields, " "))
	}
	return atomicfile.Replace(filepath.Join(directory, tokensFileName), content, secretFileMode)
}

func readTokenRecords(directory string) ([]tokenRecord, error) {
	path := filepath.Join(directory, tokensFileName)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	records, err := parseTokenRecords(string(content))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return records, nil
}

// parseTokenRecords never quotes a line in its error, because a token may have been pasted there.
func parseTokenRecords(content string) ([]tokenRecord, error) {
	// The limits end a line, so a copy that has stopped early would widen them.
	if lastLine := content[strings.LastIndexByte(content, '\n')+1:]; strings.TrimSpace(lastLine) != "" {
		return nil, errors.New("the last line has no line break, so the file may be truncated; copy it again, or add the line break")
	}
	var records []tokenRecord
	for index, line := range strings.Split(content, "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if len(fields) < 3 {
			return nil, fmt.Errorf("line %d has %d fields, expected a name, a role and a hash", index+1, len(fields))
		}
		hash, err := hex.DecodeString(fields[2])
		if err != nil || len(hash) != sha256.Size {
			return nil, fmt.Errorf("line %d needs a hexadecimal SHA-256 hash as its third field", index+1)
		}
		client, err := parseIdentity(fields[0], slices.Delete(fields, 2, 3)[1:])
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		records = append(records, tokenRecord{identity: client, hash: tokenHash(hash)})
	}
	return records, nil
}

// parseBearerToken returns the token in an Authorization header, or "" if it has another scheme.
func parseBearerToken(header string) string {
	scheme, token, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}
