package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"farsnap/internal/admin/deploy"
	"farsnap/internal/rpc/pki"
)

var (
	certCommand = &cobra.Command{
		Use:   "cert",
		Short: "List, renew, replace and revoke certificates",
		Long: `Work on the directory that init wrote. Then copy the changed files to the machines:
running daemons take them up within seconds.`,
	}
	certDir = deploymentFlag(certCommand)
)

func init() {
	certCommand.AddCommand(
		certVerb(&cobra.Command{
			Use: "list [NAME...]", Short: "Show the machines' certificates", Example: "  farsnap cert list --json",
		}, (*deploy.Deployment).List, ""),
		certVerb(&cobra.Command{
			Use: "renew [NAME...]", Short: "Give machines, or all, a new certificate for the key that they have", Example: "  farsnap cert renew",
		}, (*deploy.Deployment).Renew, "Copy each machine.crt to /etc/farsnap on its machine."),
		certVerb(&cobra.Command{
			Use: "issue NAME...", Short: "Give machines a new key and certificate", Args: cobra.MinimumNArgs(1),
			Long:    "Replace the key and certificate in each machine's directory. For a new machine, use init.",
			Example: "  farsnap cert issue worker\n  farsnap cert revoke --superseded worker   # after copying",
		}, (*deploy.Deployment).Issue, "Copy each machine.key and machine.crt to /etc/farsnap on its machine.\n"+
			"Earlier certificates stay valid until `farsnap cert revoke --superseded NAME`."),
		certRevoke(),
	)
	root.AddCommand(certCommand)
}

func certVerb(cmd *cobra.Command, do func(*deploy.Deployment, ...string) ([]deploy.Certificate, error), next string) *cobra.Command {
	report := reports(cmd)
	cmd.RunE = atDeployment(func(d *deploy.Deployment, names []string) error {
		certs, err := do(d, names...)
		if err != nil {
			return err
		}
		return report(certs, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tROLES\tEXPIRES\tSTATE\tDIRECTORY")
			for _, c := range certs {
				state := "valid"
				if c.Revoked {
					state = "revoked"
				} else if c.Due {
					state = "renew it"
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", c.Name, rolesText(c.Roles), c.Expires.Format(time.DateOnly), state, c.Dir)
			}
			_ = table.Flush()
			if next != "" {
				fmt.Fprintf(w, "\n%s\n", next)
			}
		})
	})
	return cmd
}

func certRevoke() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke a machine's certificates",
		Long: `Revoke every certificate that the machine has had. Each daemon that gets the new list
closes that machine's connections, and refuses new ones. Workers that share a name
share the certificate.`,
		Example: "  farsnap cert revoke node7",
		Args:    cobra.ExactArgs(1),
	}
	superseded := cmd.Flags().Bool("superseded", false, "spare the machine's current certificate")
	report := reports(cmd)
	cmd.RunE = atDeployment(func(d *deploy.Deployment, args []string) error {
		n, err := d.Revoke(args[0], *superseded)
		if err != nil {
			return err
		}
		return report(map[string]any{"revoked": n, "list": d.RevokedList()}, func(w io.Writer) {
			fmt.Fprintf(w, "Certificates of %q newly revoked: %d. Copy %s to /etc/farsnap on every machine.\n", args[0], n, d.RevokedList())
		})
	})
	return cmd
}

func atDeployment(run func(*deploy.Deployment, []string) error) func(*cobra.Command, []string) error {
	return func(_ *cobra.Command, args []string) error {
		d, err := deploy.Open(*certDir)
		if err != nil {
			return err
		}
		defer d.Close()
		return run(d, args)
	}
}

func rolesText(roles []pki.Role) string { return strings.Trim(fmt.Sprint(roles), "[]") }
