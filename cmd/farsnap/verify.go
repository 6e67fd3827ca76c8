package main

import (
	"github.com/spf13/cobra"

	"farsnap/internal/admin/verify"
	"farsnap/internal/base/progress"
	"farsnap/internal/rpc/pb"
)

const exitLeftWrong exitCode = 3

func init() {
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check the catalogs and the stored contents, and repair them",
		Long: `With a node's or a worker's config, check every catalog node and every store. With the
source's, check its catalog. Whatever is damaged is fetched again. Jobs go on meanwhile.

With --contents, each store also compares what it has hydrated with the source's files,
and replaces what differs. The source reads all of that, but only hashes cross the link.

If --listing finds a difference, the source takes a new snapshot with a full scan,
after which every file counts as changed, and is hydrated afresh.

The exit status is 3 if something is left wrong, or could not be checked.`,
		Example: "  farsnap verify --config catalog-0.toml\n  farsnap verify --config catalog-0.toml --contents\n  farsnap verify --config source.toml --listing",
		Args:    cobra.NoArgs,
	}
	request := &pb.AuditRequest{}
	cmd.Flags().BoolVar(&request.Listing, "listing", false, "at the source, also compare the catalog with a full listing of the file system")
	cmd.Flags().BoolVar(&request.Contents, "contents", false, "at the destination, also compare the hydrated contents with the source's")
	cmd.Flags().BoolVar(&request.AllSnapshots, "all-snapshots", false, "check the digest of each snapshot in a catalog, not only the newest")
	report := reports(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := loadConfig()
		if err != nil {
			return err
		}
		var soFar verify.Progress
		stop := progress.Show(cmd.ErrOrStderr(), soFar.String)
		result, err := verify.Run(cmd.Context(), cfg, request, &soFar)
		stop()
		if err == nil {
			err = report(result, result.Print)
		}
		if err == nil && !result.OK {
			return exitLeftWrong
		}
		return err
	}
	root.AddCommand(cmd)
}
