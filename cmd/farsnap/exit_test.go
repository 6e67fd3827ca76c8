package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestOutcomesBecomeAStatusAndOneLine(t *testing.T) {
	for _, c := range []struct {
		line    string
		err     error
		status  int
		message string
	}{
		{"group verb --at x", nil, 0, ""},
		{"group", nil, 0, ""},
		{"group verb --at x", exitCode(7), 7, ""},
		{"group verb --at x", fmt.Errorf("pin: %w", status.Error(codes.NotFound, "no such pin")), 1, "pin: no such pin"},
		{"group verb --at x", errors.Join(io.EOF, io.ErrShortWrite), 1, "EOF; short write"},
		{"group verb --at x", fmt.Errorf("wait: %w", context.Canceled), 130, "wait: interrupted"},
		{"group verb --at x", usageError{errors.New("give a name")}, 2, "give a name; see `top group verb --help`"},
		{"group verb", nil, 2, "required flag(s) \"at\" not set; see `top group verb --help`"},
		{"group verb --at x --pin=", nil, 2, "--pin is empty; check the variable that it comes from; see `top group verb --help`"},
		{"group verb --at= --pin=p", nil, 2, "--at is empty; check the variable that it comes from; see `top group verb --help`"},
		{"group verb --nope", nil, 2, "unknown flag: --nope; see `top group verb --help`"},
		{"group nope", nil, 2, "unknown command \"nope\" for \"top group\"; see `top group --help`"},
		{"gruop", nil, 2, "unknown command \"gruop\" for \"top\" Did you mean this? group; see `top --help`"},
	} {
		top, group := &cobra.Command{Use: "top"}, &cobra.Command{Use: "group"}
		verb := &cobra.Command{Use: "verb", RunE: func(*cobra.Command, []string) error { return c.err }}
		verb.Flags().String("at", "", "")
		verb.Flags().String("pin", "", "")
		assert.NoError(t, verb.MarkFlagRequired("at"))
		group.AddCommand(verb)
		top.AddCommand(group)
		top.SetOut(io.Discard)
		top.SetErr(io.Discard)
		top.SetArgs(strings.Fields(c.line))
		markFailures(top)
		cmd, err := top.ExecuteC()
		status, message := conclude(cmd, err, errors.Is(err, context.Canceled))
		assert.Equal(t, c.status, status, c.line)
		assert.Equal(t, c.message, message, c.line)
	}
}
