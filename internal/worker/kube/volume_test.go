package kube

import (
	"maps"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

type attributes = map[string]string

// ask is for pod p of namespace ns, which may use the allowed subtrees.
func ask(t *testing.T, c *Cluster, allowed string, given attributes) (*pb.ViewRequest, error) {
	all := attributes{kubeletPrefix + "ephemeral": "true", kubeletPrefix + "pod.namespace": "ns", kubeletPrefix + "pod.name": "p", kubeletPrefix + "pod.uid": "p"}
	maps.Copy(all, given)
	d := &Driver{Cluster: c, Policy: fstest.MapFS{"ns": {Data: []byte(allowed)}}}
	return d.requestFor(t.Context(), all)
}

func TestANamespaceGetsOnlyItsSubtrees(t *testing.T) {
	for _, c := range []struct{ allowed, asked, granted, refusal string }{
		{allowed: "a", asked: "/a/b/", granted: "a/b"},
		{allowed: "\ufeff/a/ \r\n\r\nb\r\n", asked: "b\na\n", granted: "a\x00b"},
		{allowed: "/", asked: "/", granted: "/"},
		{allowed: "", asked: "a", refusal: "may not use"},
		{allowed: "a\n\n \n", asked: "b", refusal: "may not use"},
		{allowed: "a, b", asked: "a", refusal: `allows it ["/a, b"]`},
		{allowed: "a", asked: "ab", refusal: "may not use"},
		{allowed: "a", asked: "a\nb", refusal: "may not use"},
		{allowed: "a", asked: "a\n.", refusal: "may not use"},
		{allowed: "a", asked: "a/../b", refusal: "not a subtree"},
		{allowed: "/", asked: "a\x00b", refusal: "NUL"},
		{allowed: "/", asked: " ", refusal: "empty"},
		{allowed: "a/..", asked: "a", refusal: "the operator must correct"},
	} {
		request, err := ask(t, nil, c.allowed, attributes{"subtree": c.asked, "pin": "x"})
		if c.refusal != "" {
			assert.ErrorContains(t, err, c.refusal, "%+v", c)
		} else if assert.NoError(t, err, "%+v", c) {
			assert.Equal(t, c.granted, string(request.Subtree))
		}
	}
}

func TestAttributes(t *testing.T) {
	request, err := ask(t, nil, "a", attributes{"subtree": "a", "pin": "x", "lookAhead": "true", "readTimeout": "1m"})
	require.NoError(t, err)
	assert.Equal(t, &pb.ViewRequest{Pin: "k8s/ns/x", Subtree: []byte("a"), LookAhead: true, ReadTimeoutNanos: int64(time.Minute), Disarm: true}, request)
	for key, value := range (attributes{"pin": "@ada/x", "lookAhead": "yes", "readTimeout": "soon", "Pin": "x"}) {
		_, err := ask(t, nil, "a", attributes{"subtree": "a", key: value})
		assert.ErrorContains(t, err, key)
	}
	for _, name := range []string{"", "../other/x", "x\n", "a b"} {
		_, err := ask(t, nil, "a", attributes{"subtree": "a", "pin": name})
		assert.ErrorContains(t, err, "can't name a pin", "%q", name)
	}
	_, err = ask(t, nil, "a", attributes{"subtree": "a", kubeletPrefix + "ephemeral": "false"})
	assert.ErrorContains(t, err, "only inline volumes")
}

func TestAPodWhoseTreeIsInDoubtGetsNone(t *testing.T) {
	for refusal, c := range map[string]*Cluster{
		"can't tell which Job": clusterOf(t),
		"has taken the name":   clusterOf(t, `{apiVersion: v1, kind: Pod, metadata: {namespace: ns, name: p, uid: later}}`),
		"several volumes":      clusterOf(t, podOf("p", "j", `volumes: [{csi: {driver: farsnap}}, {csi: {driver: farsnap}}]`)),
	} {
		_, err := ask(t, c, "a", attributes{"subtree": "a"})
		assert.ErrorContains(t, err, refusal)
	}
}
