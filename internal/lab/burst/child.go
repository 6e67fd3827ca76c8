package burst

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/workload"
)

// ChildVerb is the sub-verb of `lab burst` that calls Child.
const ChildVerb = "child"

// A child process reads its Team and then the start time, as JSON, and after that
// lists of lost workers. It stops when its input ends, as it does if the parent dies.
// It writes news: the first when it is prepared, the last with its result.
type news struct {
	Progress workload.Progress
	Result   *workload.Result
}

// Child runs one team for the process that runs the burst.
func Child(ctx context.Context, in io.Reader, out io.Writer) error {
	decoder, encoder := json.NewDecoder(in), json.NewEncoder(out)
	var team Team
	if err := decoder.Decode(&team); err != nil {
		return err
	}
	group, err := team.Group()
	if err != nil {
		return err
	}
	if err := encoder.Encode(news{}); err != nil {
		return err
	}
	var start time.Time
	if decoder.Decode(&start) != nil {
		return nil // The parent has given up.
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for lost := []int(nil); decoder.Decode(&lost) == nil; {
			group.Lose(lost)
		}
		stop()
	}()
	var telling sync.WaitGroup
	telling.Go(func() {
		for monitor.Sleep(ctx, pollInterval) {
			_ = encoder.Encode(news{Progress: group.Progress()}) // Without a parent, the input ends too.
		}
	})
	result, err := group.Run(ctx, start)
	telling.Wait()
	return errors.Join(err, encoder.Encode(news{group.Progress(), &result}))
}

// child is the parent's end.
type child struct {
	team     Team
	pid      int
	input    io.WriteCloser
	prepared chan struct{} // closed at the first news
	reported chan struct{} // closed at the last
	ended    chan struct{}

	mu     sync.Mutex
	latest news
}

func startChild(team Team, stderr io.Writer) (*child, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self, "lab", "burst", ChildVerb)
	// In a group of its own, it leaves Ctrl-C to the parent.
	cmd.Stderr, cmd.SysProcAttr = stderr, &syscall.SysProcAttr{Setpgid: true}
	c := &child{team: team, prepared: make(chan struct{}), reported: make(chan struct{}), ended: make(chan struct{})}
	if c.input, err = cmd.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	c.pid = cmd.Process.Pid
	go func() {
		defer close(c.ended)
		c.listen(output)
		if err := cmd.Wait(); err != nil {
			fmt.Fprintf(stderr, "The process of workers %d to %d ended: %v\n", team.First, team.First+team.Count-1, err)
		}
	}()
	c.tell(team)
	return c, nil
}

func (c *child) listen(output io.Reader) {
	prepared := sync.OnceFunc(func() { close(c.prepared) })
	defer prepared()
	defer close(c.reported)
	for decoder := json.NewDecoder(output); ; prepared() {
		var n news
		if decoder.Decode(&n) != nil {
			return
		}
		c.mu.Lock()
		c.latest = n
		c.mu.Unlock()
		if n.Result != nil {
			return
		}
	}
}

// tell ignores errors: a child that has died shows as failed workers.
func (c *child) tell(value any) { _ = json.NewEncoder(c.input).Encode(value) }

func (c *child) progress() workload.Progress {
	select {
	case <-c.ended:
		return workload.Progress{Failed: c.team.Count}
	default:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.latest.Progress
}

// children are all the workers of a burst on one machine.
type children []*child

func (cs children) progress() (sum workload.Progress) {
	for _, c := range cs {
		sum = sum.Add(c.progress())
	}
	return sum
}

func (cs children) tell(value any) {
	for _, c := range cs {
		c.tell(value)
	}
}

// wait returns when all have exited. One that is stuck in a dead agent's mount can't
// exit until that mount is taken away.
func (cs children) wait() {
	for _, c := range cs {
		<-c.ended
	}
}

// stop tells them all to end, and returns the results of those that gave one.
func (cs children) stop() (results []workload.Result) {
	for _, c := range cs {
		c.input.Close()
	}
	for _, c := range cs {
		<-c.reported
		if c.latest.Result != nil {
			results = append(results, *c.latest.Result)
		}
	}
	return results
}
