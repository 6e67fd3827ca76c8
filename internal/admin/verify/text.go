package verify

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"text/tabwriter"

	"farsnap/internal/base/config"
	"farsnap/internal/base/printable"
	"farsnap/internal/catalog/audit"
	"farsnap/internal/rpc/pb"
)

// Print writes a line for each result.
func (r Report) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	for _, result := range r.Results {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", printable.Line(result.Name), result.Role, result.State, printable.Line(result.Detail))
	}
}

// Progress is how far a Run is. The zero value is ready, for concurrent use.
type Progress struct {
	mu     sync.Mutex
	name   string
	audit  *pb.CatalogAudit
	stores map[string]share
}

type share struct{ done, total int64 }

func (s share) String() string {
	return fmt.Sprintf("%d%%", min(100*s.done/max(s.total, 1), 100))
}

func (p *Progress) catalog(name string, audit *pb.CatalogAudit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.name, p.audit = name, audit
}

func (p *Progress) store(name string, done, total int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stores == nil {
		p.stores = map[string]share{}
	}
	p.stores[name] = share{done, total}
}

// String fits on a line.
func (p *Progress) String() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var parts []string
	if a := p.audit; a.GetStep() == audit.StepRepair {
		parts = append(parts, p.name+": repairing")
	} else if a != nil {
		parts = append(parts, fmt.Sprintf("%s: %s %s", p.name, a.Step, share{a.Done, a.Total}))
	}
	var stores share
	for _, s := range p.stores {
		stores.done, stores.total = stores.done+s.done, stores.total+s.total
	}
	if stores.done < stores.total {
		parts = append(parts, fmt.Sprintf("stores: %s of %s", stores, config.Size(stores.total)))
	}
	if len(parts) == 0 {
		return "verifying"
	}
	return printable.Line(strings.Join(parts, "; "))
}
