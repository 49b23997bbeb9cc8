package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const coordinatorName = "coordinator"

// rehearsePhases runs all steps on this machine, with a loopback address for each of three servers and three generators. It needs Linux.
func (s *settings) rehearsePhases(ctx context.Context) (err error) {
	if len(s.servers) == 0 {
		s.servers = []string{"127.0.1.1", "127.0.1.2", "127.0.1.3"}
	}
	if len(s.generators) == 0 {
		s.generators = []string{"127.0.2.1", "127.0.2.2", "127.0.2.3"}
	}
	names := s.phaseNames
	if len(names) == 0 {
		names = listPhaseNames()
	}
	s.nodeFlags += " --simulated-round-trips=us-east/us-west=66ms,us-east/eu-west=64ms,us-west/eu-west=146ms"
	defer func() { err = errors.Join(err, s.runOnAllHosts(context.WithoutCancel(ctx), (*machine).stopCluster)) }()
	if err := s.runOnAllHosts(ctx, (*machine).startCluster); err != nil {
		return err
	}
	for _, name := range names {
		log.Print("phase ", name)
		s.phaseNames, s.startAt = []string{name}, time.Now().Add(3*time.Second)
		if err := s.runOnAllHosts(ctx, (*machine).runPhase); err != nil {
			return err
		}
	}
	return errors.Join(s.copyForHost(coordinatorName).checkHistories(ctx), s.printReport(ctx))
}

func (s *settings) copyForHost(host string) *settings {
	copied := *s
	copied.host, copied.dataDirectory, copied.outputDirectory = host, filepath.Join(s.dataDirectory, host), filepath.Join(s.outputDirectory, host)
	return &copied
}

func (s *settings) runOnAllHosts(ctx context.Context, step func(*machine, context.Context) error) error {
	hosts, ctx := errgroup.WithContext(ctx)
	for _, host := range slices.Concat(s.servers, s.generators, []string{coordinatorName}) {
		hosts.Go(func() error {
			if err := runOnHost(step)(s.copyForHost(host), ctx); err != nil {
				return fmt.Errorf("%s: %w", host, err)
			}
			return nil
		})
	}
	return hosts.Wait()
}
