// Command farsnap shows a remote site one exact snapshot of a huge file system,
// tree first, and pulls a file's bytes when a job reads them.
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/base/config"
	"farsnap/internal/base/printable"
	"farsnap/internal/base/release"
	"farsnap/internal/rpc/site"
	"farsnap/internal/worker/agent"
)

const defaultConfigPath = "/etc/farsnap/farsnap.toml"

// root has every verb added by the init function of the verb's file.
var root = &cobra.Command{
	Use:           "farsnap",
	Short:         "Use a snapshot of a huge remote file system within minutes",
	Version:       release.Version(),
	SilenceUsage:  true,
	SilenceErrors: true,
}

var configFlag = root.PersistentFlags().String("config", "", "the TOML file (default $FARSNAP_CONFIG, or "+defaultConfigPath+")")

// echoTime is how soon after one interrupt another counts as the same. Programs
// such as timeout signal both their child and its process group.
const echoTime = 100 * time.Millisecond

func main() {
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	ctx, stopCatching := signal.NotifyContext(ctx, os.Interrupt)
	// After that, Ctrl-C kills the program, unless `run` is passing it to a command.
	context.AfterFunc(ctx, func() { time.AfterFunc(echoTime, stopCatching) })

	root.InitDefaultCompletionCmd()
	markFailures(root)
	refuseRepeats(root)
	hideZeroDefaults(root)
	cmd, err := root.ExecuteContextC(ctx)
	if end, ok := errors.AsType[jobEnd](err); ok {
		end.status.Exit()
	}
	status, message := conclude(cmd, err, ctx.Err() != nil)
	if message != "" {
		fmt.Fprintln(os.Stderr, "farsnap:", printable.Line(message))
	}
	os.Exit(status)
}

func loadConfig() (*config.Config, error) {
	return config.Load(cmp.Or(*configFlag, os.Getenv("FARSNAP_CONFIG"), defaultConfigPath))
}

// loadSite is for verbs that call the destination's nodes themselves.
func loadSite() (*site.Site, error) {
	cfg, err := loadConfig()
	if err != nil {
		return nil, err
	}
	return site.FromConfig(cfg)
}

// loadConfigOnceServed is for verbs that go through the agent, if the config has one.
func loadConfigOnceServed() (*config.Config, error) {
	cfg, err := loadConfig()
	if err == nil && cfg.Agent != nil {
		agent.AwaitRestart(root.Context(), cfg)
	}
	return cfg, err
}

// reporter prints a verb's result, as JSON or through text.
type reporter func(result any, text func(io.Writer)) error

// reports gives cmd the --json flag.
func reports(cmd *cobra.Command) reporter {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return func(result any, text func(io.Writer)) error {
		if !*asJSON {
			out := bufio.NewWriter(cmd.OutOrStdout())
			text(out)
			return out.Flush()
		}
		return printJSON(cmd.OutOrStdout(), result)
	}
}

func printJSON(w io.Writer, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintf(w, "%s\n", printable.JSON(encoded))
	}
	return err
}
