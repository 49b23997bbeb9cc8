package faultsuite

import (
	"io/fs"
	"path/filepath"
)

func (s *session) measureDiskBytes() float64 {
	totalBytes := 0.0
	for _, node := range s.listMembers() {
		for _, file := range listFiles(node.GetNode().DataDirectory) {
			totalBytes += float64(file.sizeBytes)
		}
	}
	return totalBytes
}

type dataFile struct {
	path      string
	sizeBytes int64
}

// listFiles omits the files that a running node deletes meanwhile.
func listFiles(directory string) (files []dataFile) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			files = append(files, dataFile{path, info.Size()})
		}
		return nil
	})
	return files
}
