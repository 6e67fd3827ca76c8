package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/google/uuid"

	"farsnap/internal/lab"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

// teamSize keeps a process within the usual limit of open files.
const teamSize = 500

// crowd starts the workers in teams, and once all are connected has them ask together.
func crowd(ctx context.Context, l *lab.Cluster) error {
	var starts []io.WriteCloser
	var words []*bufio.Scanner
	for left := *workers; left > 0; left -= teamSize {
		cmd := exec.CommandContext(ctx, os.Args[0], "-team", "-lab", *dir, "-workers", fmt.Sprint(min(left, teamSize)), "-job", fmt.Sprint(*job))
		cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=2")
		start, noInput := cmd.StdinPipe()
		output, noOutput := cmd.StdoutPipe()
		if err := cmp.Or(noInput, noOutput, cmd.Start()); err != nil {
			return err
		}
		defer func() { _, _ = start.Close(), cmd.Wait() }()
		starts, words = append(starts, start), append(words, bufio.NewScanner(output))
	}
	hearAll := func() error {
		if slices.ContainsFunc(words, func(team *bufio.Scanner) bool { return !team.Scan() }) {
			return errors.New("a team of workers has failed")
		}
		return nil
	}
	if err := hearAll(); err != nil {
		return err
	}
	return measure(ctx, l, "workers", *workers, func() error {
		for _, start := range starts {
			fmt.Fprintln(start)
		}
		return hearAll()
	})
}

// beTeam prints a line when its workers are connected, and another when they have their pins.
func beTeam(ctx context.Context, l *lab.Cluster) error {
	managers := make([]*lease.Manager, *workers)
	var connecting, asking errgroup.Group
	connecting.SetLimit(4)
	for i := range managers {
		connecting.Go(func() error {
			s, err := connect(ctx, l)
			if err == nil {
				managers[i], err = lease.NewManager(s, "")
			}
			return err
		})
	}
	if err := connecting.Wait(); err != nil {
		return err
	}
	fmt.Println("connected")
	input, prefix := bufio.NewScanner(os.Stdin), uuid.NewString()[:8]
	input.Scan()
	for i, m := range managers {
		request := lease.Request{Owner: &pb.Owner{Uid: 1000, User: "ada", Host: "worker"}}
		if *job > 0 {
			request.Name = fmt.Sprint(prefix, "-", i / *job)
		}
		asking.Go(func() error { _, err := m.Acquire(ctx, request); return err })
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	fmt.Println("pinned")
	input.Scan() // Closing the connections now would slow the other teams.
	return nil
}
