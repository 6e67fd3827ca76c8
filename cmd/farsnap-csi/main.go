// Command farsnap-csi gives Kubernetes pods their views. deploy/kubernetes runs it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"farsnap/internal/admin/daemon"
	"farsnap/internal/base/config"
	"farsnap/internal/base/release"
	"farsnap/internal/rpc/site"
	"farsnap/internal/worker/kube"
)

// program is what both verbs need.
type program struct {
	configPath string
	cfg        *config.Config
	cluster    *kube.Cluster
}

func main() {
	p := &program{}
	root := &cobra.Command{Use: "farsnap-csi", Short: "Give Kubernetes pods views of a snapshot", Version: release.Version(), SilenceUsage: true}
	root.PersistentFlags().StringVar(&p.configPath, "config", "/etc/farsnap/farsnap.toml", "the `file` of this node's agent")
	root.AddCommand(p.driverCommand(), p.sweepCommand())
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func (p *program) setUp(cmd *cobra.Command, _ []string) (err error) {
	if err := daemon.SetUpLog(); err != nil {
		return err
	}
	if p.cfg, err = config.Load(p.configPath); err != nil {
		return err
	} else if p.cfg.Agent == nil {
		return fmt.Errorf("%s has no [agent] section; give only workers the label farsnap/agent", p.configPath)
	}
	p.cluster, err = kube.Connect(cmd.Context())
	return err
}

func (p *program) driverCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "driver NODE", Short: "Have this node's agent mount its pods' volumes", Args: cobra.ExactArgs(1), PreRunE: p.setUp}
	socket := cmd.Flags().String("listen", "/registry/farsnap.sock", "a `socket` in the kubelet's plugins_registry")
	policy := cmd.Flags().String("subtrees", "/subtrees", "a `directory` with a file for each namespace, of the subtrees that it may use")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if p.cfg.Agent.Socket, err = kube.OnNode(p.cfg.Agent.Socket); err != nil {
			return err
		}
		driver := &kube.Driver{Cluster: p.cluster, Config: p.cfg, Node: args[0], Policy: os.DirFS(*policy)}
		return driver.Serve(cmd.Context(), *socket)
	}
	return cmd
}

func (p *program) sweepCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sweep", Short: "Keep the pins of unfinished Jobs, and end those of finished ones", Args: cobra.NoArgs, PreRunE: p.setUp}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s, err := site.FromConfig(p.cfg)
		if err != nil {
			return err
		}
		defer s.Close()
		p.cluster.Sweep(cmd.Context(), s.Control())
		return nil
	}
	return cmd
}
