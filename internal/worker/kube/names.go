package kube

import (
	"strings"

	"farsnap/internal/rpc/pb"
)

// All pods' pins are root's, so only their names keep namespaces apart.
const (
	namedPrefix = "k8s/"
	jobPrefix   = pb.KubeJobPrefix
)

// namedPin is the full name of a pin that a volume names.
func namedPin(namespace, name string) string { return namedPrefix + namespace + "/" + name }

// jobPin names a Job's own pin by its UID, since Jobs' names get reused.
func (c *Cluster) jobPin(namespace, uid string) string {
	return jobPrefix + c.id + "/" + namespace + "/" + uid
}

// namespaceOf reports whether a pin is the own pin of one of this cluster's Jobs, and where that is.
func (c *Cluster) namespaceOf(pin string) (namespace string, ok bool) {
	rest, ours := strings.CutPrefix(pin, jobPrefix+c.id+"/")
	namespace, _, ok = strings.Cut(rest, "/")
	return namespace, ours && ok
}
