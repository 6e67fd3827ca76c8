package kube

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"farsnap/internal/base/config"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
)

const (
	pinAttribute = "pin"
	// kubeletPrefix begins the attributes that the kubelet sets, over any that the pod gives.
	kubeletPrefix = "csi.storage.k8s.io/"
)

// volume is what a pod asks for.
type volume struct {
	namespace, pod, podUID string

	subtrees    tree.Subtrees // clean
	pin         string
	lookAhead   bool
	readTimeout config.Duration
}

func parseVolume(attributes map[string]string) (v volume, err error) {
	v.namespace, v.pod, v.podUID = attributes[kubeletPrefix+"pod.namespace"], attributes[kubeletPrefix+"pod.name"], attributes[kubeletPrefix+"pod.uid"]
	if attributes[kubeletPrefix+"ephemeral"] != "true" || v.namespace == "" {
		return v, errors.New("farsnap serves only inline volumes, and its CSIDriver needs podInfoOnMount; see docs/kubernetes.md")
	}
	for key, value := range attributes {
		switch key {
		case "subtree":
			v.subtrees, err = parseSubtrees(value)
		case pinAttribute:
			v.pin, err = value, pb.CheckName(value)
		case "lookAhead":
			if v.lookAhead, err = strconv.ParseBool(value); err != nil {
				err = errors.New(`give "true" or "false"`)
			}
		case "readTimeout":
			err = v.readTimeout.Set(value)
		default:
			if !strings.HasPrefix(key, kubeletPrefix) {
				err = errors.New("there are only subtree, pin, lookAhead and readTimeout")
			}
		}
		if err != nil {
			return v, fmt.Errorf("volume attribute %.80q: %w", key, err)
		}
	}
	if _, given := attributes["subtree"]; !given {
		return v, errors.New(`the volume needs the attribute subtree; "/" is the whole tree`)
	}
	return v, nil
}

func parseSubtrees(text string) (tree.Subtrees, error) {
	paths, err := parsePaths(text)
	if err != nil {
		return "", err
	} else if len(paths) == 0 {
		return "", errors.New(`it is empty; "/" is the whole tree`)
	}
	return tree.JoinSubtrees(paths...).Clean()
}

// parsePaths returns a clean path, with a leading slash, for each line that isn't blank.
func parsePaths(text string) (paths []string, _ error) {
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		path := tree.Subtrees(strings.TrimSpace(line))
		if path == "" {
			continue
		} else if path.Several() {
			return nil, errors.New("a path can't have a NUL in it; give each subtree a line of its own")
		}
		clean, err := path.Clean()
		if err != nil {
			return nil, err
		}
		paths = append(paths, "/"+string(clean))
	}
	return paths, nil
}

// checkAllowed judges v by the operator's ConfigMap, which has a file of subtrees for each namespace.
// Comparing paths is enough, since a view follows no symbolic link on the way to its top.
func (v volume) checkAllowed(policy fs.FS) error {
	const where = "the ConfigMap farsnap/subtrees"
	text, err := fs.ReadFile(policy, v.namespace)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", where, err)
	}
	allowed, err := parsePaths(string(text))
	if err != nil {
		return fmt.Errorf("the operator must correct %q in %s: %w", v.namespace, where, err)
	}
	for _, path := range v.subtrees.Paths() {
		if !slices.ContainsFunc(allowed, func(top string) bool { return tree.Subtrees(top[1:]).Contain(path) }) {
			return fmt.Errorf("namespace %q may not use %q; the operator can add a line to %s, which allows it %q", v.namespace, "/"+path, where, allowed)
		}
	}
	return nil
}
