package agent

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

func TestCommandsWaitForAnAgentThatIsStartingUntilItGivesUp(t *testing.T) {
	dir := t.TempDir()
	cfg := &config.Config{Path: filepath.Join(dir, "worker.toml"), Agent: &config.Agent{Dir: dir, Socket: filepath.Join(dir, "socket")}}
	dead, err := local.Listen("unix", cfg.Agent.Socket, 0o666)
	require.NoError(t, err)
	require.NoError(t, dead.Close())
	// Another test's child may have the socket until it runs its program.
	require.Eventually(t, func() bool { return Restarting(cfg) }, 2*time.Minute, time.Millisecond)
	views, err := makeViewsDir(dir)
	require.NoError(t, err)
	record := filepath.Join(views, "slow"+recordSuffix)
	require.NoError(t, unix.Mkfifo(record, 0o600))

	ended := make(chan error, 1)
	go func() { _, err := start(cfg); ended <- err }()
	var slow *os.File
	require.Eventually(t, func() bool { // It opens once the agent reads its records.
		slow, _ = os.OpenFile(record, os.O_WRONLY|unix.O_NONBLOCK, 0)
		return slow != nil || len(ended) > 0
	}, 2*time.Minute, time.Millisecond)
	if slow == nil {
		require.NoError(t, <-ended)
	}
	assert.False(t, Restarting(cfg))

	require.NoError(t, slow.Close())
	require.ErrorContains(t, <-ended, record)
	assert.ErrorIs(t, CallPastRestart(t.Context(), cfg, nil), fs.ErrNotExist)
}

func TestACallOutlastsRestartsButNotACrashLoop(t *testing.T) {
	for name, crashes := range map[string]bool{"the agent crashes": true, "the destination is silent": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cfg := &config.Config{Agent: &config.Agent{Socket: filepath.Join(t.TempDir(), "socket")}}
			listen := func() {
				listener, err := local.Listen("unix", cfg.Agent.Socket, 0o666)
				require.NoError(t, err)
				t.Cleanup(func() { _ = listener.Close() })
			}
			listen()
			calls := 0
			err := CallPastRestart(t.Context(), cfg, func(*Client) error {
				if calls++; calls > maxRestarts+1 {
					return nil
				} else if crashes {
					listen()
				}
				return ErrUnanswered
			})
			if crashes {
				assert.ErrorIs(t, err, errCrashLoop)
				assert.Equal(t, maxRestarts+1, calls)
			} else {
				assert.NoError(t, err)
			}
		})
	}
}

type firstAgent struct{ pb.UnimplementedAgentServer }

func (firstAgent) Status(context.Context, *pb.Empty) (*pb.AgentStatus, error) {
	return &pb.AgentStatus{}, nil
}

func TestAnAgentWithAnotherDirectoryLeavesTheSocketToTheFirst(t *testing.T) {
	cfg := &config.Config{Agent: &config.Agent{Dir: t.TempDir(), Socket: filepath.Join(t.TempDir(), "socket")}}
	listener, err := local.Listen("unix", cfg.Agent.Socket, 0o666)
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterAgentServer(server, firstAgent{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	assert.ErrorContains(t, checkSocketIsFree(t.Context(), cfg), "another agent.dir")
	server.Stop()
	assert.NoError(t, checkSocketIsFree(t.Context(), cfg))
}
