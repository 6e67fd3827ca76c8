package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/source/driver/directory"
)

func init() {
	cmd := &cobra.Command{
		Use:   "publish PATH",
		Short: "Declare a finished copy whole, so that a directory source adopts it",
		Long: `Sync a finished copy to disk and seal it, as the newest in its folder. A directory source
adopts it at its next interval, or at the next "farsnap snapshot".

Run it only if the copying succeeded, as root, the source's user or the folder's owner. It needs
no config and no running source. The copy may then be renamed within its folder, but not changed.`,
		Example: "  cp -a /srv/data /srv/copies/.new && farsnap publish /srv/copies/.new && mv -T /srv/copies/.new /srv/copies/v2",
		Args:    cobra.ExactArgs(1),
	}
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if args[0] == "" {
			return usageError{errors.New("the path is empty; give the top directory of a copy")}
		}
		done, err := directory.Publish(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return report(done, func(w io.Writer) {
			if done.Already {
				fmt.Fprintf(w, "%q was published at %s, and hasn't changed\n", done.Path, done.Published.Local().Format(time.DateTime))
			} else {
				fmt.Fprintf(w, "%q is published\n", done.Path)
			}
		})
	}
	root.AddCommand(cmd)
}
