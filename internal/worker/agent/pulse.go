package agent

import "farsnap/internal/reader/pulse"

// noteStart lists a use among the tasks while it waits for its view.
func (a *agent) noteStart(u *use, pin string) (done func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.starting[u] = pin
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.starting, u)
	}
}

func (a *agent) tasks() (all []pulse.Task) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for u, pin := range a.starting {
		all = append(all, pulse.Task{User: u.Owner, Pin: pin})
	}
	for _, m := range a.views {
		if len(m.Uses) > 0 {
			all = append(all, pulse.Task{User: m.Uses[0].Owner, View: m.view, Lease: m.lease})
		}
	}
	return all
}
