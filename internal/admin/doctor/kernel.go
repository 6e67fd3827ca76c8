package doctor

import "farsnap/internal/worker/mounts"

// kernel says what docs/kernels.md does, but for what results and lastPages say.
func (r *Report) kernel(release string) {
	const check = "kernel"
	switch version := mounts.Version(release); {
	case version < mounts.OldestKernel:
		r.add(check, Failure, "upgrade to Linux 5.12 or later", "Linux %s is too old for the agent", release)
	case version < mounts.IDMappingKernel:
		r.ok(check, "Linux %s serves views, but can't bind one as an id-mapped mount, which takes 6.12", release)
	default:
		r.ok(check, "Linux %s lacks nothing", release)
	}
}

// lastPages takes the outcome of the loader's probe.
func (r *Report) lastPages(err error) {
	if err != nil {
		r.add("kernel", Warning, "upgrade to a kernel with the fix for CVE-2024-44947",
			"jobs start more slowly, since loaders must leave out each file's last page: %v", err)
	}
}
