package slurm

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"farsnap/internal/base/abspath"
)

// A site with several trees has a deployment, and a line of plugstack.conf, for each. The plug-in runs the command of each line
// in turn. A job's layer, its inputs to warm and its relative paths are the first tree's.

// Trees returns the --at of each line, which it takes as words. It fails if they can't work side by side.
func Trees(lines [][]string) (ats []string, _ error) {
	var configs []string
	for _, words := range lines {
		at, config := filepath.Clean(flagOf(words, "--at")), flagOf(words, "--config")
		if slices.Contains(configs, config) {
			return nil, fmt.Errorf("the line for %s has the config of an earlier one; give each tree's line its own deployment's --config", at)
		} else if i := slices.IndexFunc(ats, func(other string) bool { return abspath.Overlap(at, other) }); i >= 0 {
			return nil, fmt.Errorf("the trees at %s and %s would hide one another; give each a path outside the other", ats[i], at)
		}
		ats, configs = append(ats, at), append(configs, config)
	}
	return ats, nil
}

func flagOf(words []string, name string) (value string) {
	for i, word := range words {
		if joined, found := strings.CutPrefix(word, name+"="); found {
			value = joined
		} else if word == name && i+1 < len(words) {
			value = words[i+1]
		}
	}
	return value
}

// findTrees takes the --at of this command's own line.
func (s *step) findTrees(at string) (err error) {
	if s.trees, err = Trees(s.lines); err != nil {
		return fmt.Errorf("plugstack.conf: %w", err)
	} else if s.tree >= len(s.trees) {
		s.trees, s.tree = make([]string, 1), 0
	}
	if s.trees[s.tree] = at; s.tree > 0 {
		s.submitted.Writable = writable{}
		for _, name := range []string{writableVariable, sizeVariable, warmVariable} {
			delete(s.env, name)
		}
	}
	return nil
}

// treeOf returns the number of the tree that a user's path is in, from 0.
func (s *step) treeOf(path string) int {
	return max(slices.IndexFunc(s.trees, func(at string) bool { return abspath.Within(path, at) }), 0)
}

// ownOf returns the lines whose paths are in this command's tree.
func (s *step) ownOf(lines string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(lines, "\n"), func(path string) bool { return s.treeOf(path) != s.tree }), "\n")
}
