package datadir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const addressHistoryName = "address-history"

// WriteAddressHistory durably replaces the history.
func (d *Directory) WriteAddressHistory(history meta.AddressHistory) error {
	content, err := json.Marshal(history)
	if err != nil {
		return err
	}
	return d.runRequiredWrite(func() error { return writeChecksummed(filepath.Join(d.path, storeName, addressHistoryName), content) })
}

// ReadAddressHistory returns what WriteAddressHistory wrote last, or an empty history if it was never called.
func (d *Directory) ReadAddressHistory() (history meta.AddressHistory, err error) {
	content, err := readChecksummed(filepath.Join(d.path, storeName, addressHistoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &history)
	}
	return history, err
}
