package pb

import "cmp"

// Job returns the name by which the link and all reports know a pin's job.
func (p *Pin) Job() string { return cmp.Or(p.Name, p.Id) }
