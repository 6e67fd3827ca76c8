// Command farsnap shows a remote site one exact snapshot of a huge file system,
// tree first, and pulls a file's bytes when a job reads them.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"farsnap/internal/config"
	"farsnap/internal/printable"
)

const defaultConfigPath = "/etc/farsnap/farsnap.toml"

// root has every verb added by the init function of the verb's file.
var root = &cobra.Command{
	Use:           "farsnap",
	Short:         "Use a snapshot of a huge remote file system within minutes",
	SilenceUsage:  true,
	SilenceErrors: true,
}

var configFlag = root.PersistentFlags().String("config", "", "the TOML file (default $FARSNAP_CONFIG, or "+defaultConfigPath+")")

// exitCode ends the program with that status and no message.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit status %d", int(c)) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	var code exitCode
	if err != nil && !errors.As(err, &code) {
		for line := range strings.SplitSeq("farsnap: "+err.Error(), "\n") {
			fmt.Fprintln(os.Stderr, printable.Line(strings.ReplaceAll(line, "\t", "  ")))
		}
		code = 1
	}
	os.Exit(int(code))
}

func loadConfig() (*config.Config, error) {
	return config.Load(cmp.Or(*configFlag, os.Getenv("FARSNAP_CONFIG"), defaultConfigPath))
}

// reporter prints a verb's result, as JSON or through text.
type reporter func(result any, text func(io.Writer)) error

// reports gives cmd the --json flag.
func reports(cmd *cobra.Command) reporter {
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return func(result any, text func(io.Writer)) error {
		if !*asJSON {
			text(cmd.OutOrStdout())
			return nil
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
