package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// The suffixes of the results. The name of the run precedes them.
const (
	timelineSuffix = ".timeline.json.gz"
	loaderSuffix   = ".loader.json.gz"
	checkedSuffix  = ".checked.json.gz"
)

// writeFile compresses content if path ends with .gz.
func writeFile(path string, content []byte) error {
	if filepath.Ext(path) == ".gz" {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write(content)
		if err := errors.Join(err, writer.Close()); err != nil {
			return err
		}
		content = compressed.Bytes()
	}
	return os.WriteFile(path, content, 0o644)
}

func writeJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writeFile(path, content)
}

// readJSON reads a compressed file.
func readJSON(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(reader).Decode(value)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
