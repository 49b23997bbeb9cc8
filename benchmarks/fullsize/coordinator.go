package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/retry"
)

// fetchHistories stores the histories of all generators in one directory, which gets its final name once it is complete.
func (m *machine) fetchHistories(ctx context.Context) error {
	directory := filepath.Join(m.dataDirectory, m.runName+".partial")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	var downloads errgroup.Group
	for _, host := range m.generators {
		downloads.Go(func() error {
			return downloadFile(ctx, "http://"+net.JoinHostPort(host, historyPort)+"/"+m.runName+".history", filepath.Join(directory, host))
		})
	}
	if err := downloads.Wait(); err != nil {
		return err
	}
	return os.Rename(directory, filepath.Join(m.dataDirectory, m.runName+".histories"))
}

// downloadFile waits until the server of url listens.
func downloadFile(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Close = true
	for {
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			return errors.Join(saveResponse(response, path), response.Body.Close())
		}
		if retry.SleepFor(ctx, time.Second) != nil {
			return err
		}
	}
}

func saveResponse(response *http.Response, path string) error {
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", response.Request.URL, response.Status)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, response.Body)
	return errors.Join(err, file.Close())
}

// checkHistories checks each run whose histories the coordinator has, and deletes those without a wrong answer.
func (s *settings) checkHistories(ctx context.Context) error {
	directories, err := filepath.Glob(filepath.Join(s.dataDirectory, "*.histories"))
	for _, directory := range directories {
		err = errors.Join(err, s.checkRun(ctx, directory))
	}
	return err
}

func (s *settings) checkRun(ctx context.Context, directory string) error {
	runName := filepath.Base(directory[:len(directory)-len(filepath.Ext(directory))])
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	if err != nil {
		return err
	}
	output, err := s.runTidemark(ctx, nil, append([]string{"bench", "check", "--json", "--time-series", "--clock-uncertainty=200ms"}, paths...)...)
	if len(output) > 0 {
		err = errors.Join(err, writeFile(filepath.Join(s.outputDirectory, runName+checkedSuffix), output))
	}
	if err != nil {
		return fmt.Errorf("run %s, whose histories stay in %s: %w", runName, directory, err)
	}
	log.Printf("run %s has no wrong answer", runName)
	return os.RemoveAll(directory)
}
