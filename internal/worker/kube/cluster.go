// Package kube gives Kubernetes pods their views. Driver is a CSI driver for inline volumes, which has
// the node's own agent mount them, and Sweep keeps each Job's pin for as long as the Job.
//
// Neither has any state, or is needed to read a volume. Only cmd/farsnap-csi may import this package,
// since Kubernetes's libraries would slow each start of farsnap. See journal/kubernetes.md.
package kube

import (
	"context"
	"fmt"
	"slices"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/pager"
)

var (
	pods       = schema.GroupVersionResource{Version: "v1", Resource: "pods"}
	namespaces = schema.GroupVersionResource{Version: "v1", Resource: "namespaces"}
	jobs       = schema.GroupVersionResource{Group: "batch", Version: "v1", Resource: "jobs"}
)

// Cluster reads from the Kubernetes API.
type Cluster struct {
	api dynamic.Interface
	id  string // keeps apart the pins of clusters that share a destination
}

// Connect reaches the cluster whose pod this process is in.
func Connect(ctx context.Context) (*Cluster, error) {
	cfg, err := rest.InClusterConfig()
	if err != nil {
		return nil, fmt.Errorf("run this in a pod, as docs/kubernetes.md says: %w", err)
	}
	cfg.QPS, cfg.Burst = 50, 250 // A whole node's pods may start at once.
	api, err := dynamic.NewForConfig(cfg)
	if err != nil {
		return nil, err
	}
	system, err := api.Resource(namespaces).Get(ctx, meta.NamespaceSystem, meta.GetOptions{})
	if err != nil {
		return nil, err
	}
	return &Cluster{api: api, id: fmt.Sprintf("%.13s", system.GetUID())}, nil
}

// pod has the fields that matter here, of a pod or of a Job's template.
type pod struct {
	meta.ObjectMeta `json:"metadata"`
	Spec            struct {
		Volumes []struct {
			CSI struct {
				Driver     string            `json:"driver"`
				Attributes map[string]string `json:"volumeAttributes"`
			} `json:"csi"`
		} `json:"volumes"`
	} `json:"spec"`
}

// jobUID is empty for a pod of no Job.
func (p *pod) jobUID() string {
	if owner := meta.GetControllerOf(p); owner != nil && owner.Kind == "Job" && owner.APIVersion == jobs.GroupVersion().String() {
		return string(owner.UID)
	}
	return ""
}

// pins returns the pin that each of the pod's farsnap volumes names, or "".
func (p *pod) pins() (names []string) {
	for _, v := range p.Spec.Volumes {
		if v.CSI.Driver == driverName {
			names = append(names, v.CSI.Attributes[pinAttribute])
		}
	}
	return names
}

type job struct {
	meta.ObjectMeta `json:"metadata"`
	Spec            struct {
		Template pod `json:"template"`
	} `json:"spec"`
	Status struct {
		Conditions []meta.Condition `json:"conditions"`
	} `json:"status"`
}

func (j *job) finished() bool {
	return slices.ContainsFunc(j.Status.Conditions, func(c meta.Condition) bool {
		return (c.Type == "Complete" || c.Type == "Failed") && c.Status == meta.ConditionTrue
	})
}

func (c *Cluster) pod(ctx context.Context, namespace, name, uid string) (*pod, error) {
	found, err := c.api.Resource(pods).Namespace(namespace).Get(ctx, name, meta.GetOptions{})
	if err != nil {
		return nil, err
	} else if string(found.GetUID()) != uid {
		return nil, fmt.Errorf("another pod has taken the name %q", name)
	}
	p := &pod{}
	return p, runtime.DefaultUnstructuredConverter.FromUnstructured(found.Object, p)
}

// each visits, page by page, a list that is no older than the call.
func each[T any](ctx context.Context, resource dynamic.ResourceInterface, fields string, visit func(*T)) error {
	pages := pager.New(func(ctx context.Context, options meta.ListOptions) (runtime.Object, error) {
		return resource.List(ctx, options)
	})
	return pages.EachListItem(ctx, meta.ListOptions{FieldSelector: fields}, func(o runtime.Object) error {
		item := new(T)
		if err := runtime.DefaultUnstructuredConverter.FromUnstructured(o.(runtime.Unstructured).UnstructuredContent(), item); err != nil {
			return err
		}
		visit(item)
		return nil
	})
}
