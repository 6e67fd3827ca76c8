// Package results shows directories of the site's shared file system at paths of a job's view.
//
// The user's command resolves what was typed to Specs. The agent finds their places in the snapshot, and makes up the
// directories that it lacks. A process of the user's then opens each directory, and binds it in the job's own mount
// namespace. Nothing is copied, and the agent never sees those directories. See journal/results.md.
package results

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/abspath"
)

const (
	// MaxCount and maxBytes bound one job's Specs.
	MaxCount, maxBytes = 32, 16 << 10
	// maxLinks is Linux's limit for one path.
	maxLinks = 40
)

// Spec is one PATH=DIR.
type Spec struct {
	Path string // where the job sees Dir. It may have links and "..", which only the snapshot can resolve
	Dir  string // empty for the site's default place
}

// String gives the text that parse takes.
func (s Spec) String() string {
	path := s.Path
	if strings.Contains(s.Path+s.Dir, "=") {
		path = strconv.Quote(path)
	}
	if s.Dir == "" {
		return path
	}
	return path + "=" + s.Dir
}

// Lines has one Spec on each.
func Lines(specs []Spec) string {
	var lines []string
	for _, s := range specs {
		lines = append(lines, s.String())
	}
	return strings.Join(lines, "\n")
}

// cut finds the "=" between PATH and DIR, of which either may have others.
func cut(text string) (path, dir string, hasDir bool, err error) {
	if quoted, err := strconv.QuotedPrefix(text); err == nil && quoted[0] == '"' {
		path, _ = strconv.Unquote(quoted) // QuotedPrefix has checked it.
		if dir, hasDir = strings.CutPrefix(text[len(quoted):], "="); hasDir || dir == "" {
			return path, dir, hasDir, nil
		}
	}
	switch {
	case strings.Count(text, "=") <= 1:
		path, dir, hasDir = strings.Cut(text, "=")
	case strings.Count(text, "=/") == 1:
		at := strings.Index(text, "=/")
		path, dir, hasDir = text[:at], text[at+1:], true
	default:
		err = errors.New(`it has several "="; give DIR as an absolute path, or put PATH in double quotes`)
	}
	return path, dir, hasDir, err
}

// unexpanded matches a shell's or Slurm's pattern. Taken as a name, it would give all jobs one directory.
var unexpanded = regexp.MustCompile(`^~|(^|/)\$|\$[{(]|\$SLURM_|%\d*[AaJjNnstux]($|[^[:alnum:]])`)

func parse(text string) (Spec, error) {
	path, dir, hasDir, err := cut(text)
	switch {
	case err != nil:
	case path == "" || hasDir && dir == "":
		err = errors.New("PATH or DIR is empty; check the variable that it comes from")
	case strings.ContainsAny(path+dir, "\n\x00"):
		err = errors.New("it has a line break; check the variable that it comes from")
	case max(len(path), len(dir)) >= unix.PathMax:
		err = fmt.Errorf("a path must have under %d bytes", unix.PathMax)
	}
	return Spec{path, dir}, err
}

// Resolve takes what a user has typed, in their own process, for views that will be at absolute paths.
// start is the directory in which the job will start, if that isn't this process's.
func Resolve(typed []string, start string, ats ...string) ([]Spec, error) {
	specs, err := collect(typed, func(s Spec) (_ Spec, err error) {
		s.Path, s.Dir = fromHome(s.Path), fromHome(s.Dir)
		if pattern := cmp.Or(unexpanded.FindString(s.Path), unexpanded.FindString(s.Dir)); pattern != "" {
			return s, errors.New("nothing expands ~, $ or % there; write the whole path, and let each job make a directory of its own below PATH")
		}
		if s.Path, err = placeOf(s.Path, start, ats); err != nil || s.Dir == "" {
			return s, err
		}
		if s.Dir, err = abspath.Of(s.Dir); err != nil {
			return s, err
		}
		if _, inside := enter(s.Dir, ats); inside {
			return s, inViewError(s.Dir)
		}
		return parse(s.String()) // The working directory may have spoilt it.
	})
	return specs, cmp.Or(err, Check(specs, ats))
}

// Check fails unless each Spec lies in one of the views.
func Check(specs []Spec, ats []string) error {
	for _, s := range specs {
		at := ats[max(slices.IndexFunc(ats, func(at string) bool { return abspath.Within(s.Path, at) }), 0)]
		if err := checkBelow(filepath.Clean(s.Path), at); err != nil {
			return fmt.Errorf("%.300q: %w", s.Path, err)
		} else if !abspath.Within(s.Path, at) {
			return fmt.Errorf("%.300q: begin it with %.300q", s.Path, at)
		}
	}
	return nil
}

// Read takes Lines, and the path of the first view. It looks at no file, so root may call it for a user.
func Read(lines, at string) ([]Spec, error) {
	if lines == "" {
		return nil, nil
	}
	return collect(strings.Split(lines, "\n"), func(s Spec) (Spec, error) {
		if !filepath.IsAbs(s.Path) {
			s.Path = at + "/" + s.Path
		}
		if s.Dir != "" && !filepath.IsAbs(s.Dir) {
			return s, errors.New("give DIR as an absolute path, or submit from a machine that has farsnap")
		}
		return s, nil
	})
}

func collect(texts []string, complete func(Spec) (Spec, error)) (specs []Spec, _ error) {
	if size := len(strings.Join(texts, "\n")); len(texts) > MaxCount || size > maxBytes {
		return nil, fmt.Errorf("a job may have %d, of %d bytes in all; give a directory above some of them", MaxCount, maxBytes)
	}
	for _, text := range texts {
		s, err := parse(text)
		if err == nil {
			s, err = complete(s)
		}
		if err != nil {
			return nil, fmt.Errorf("%.300q: %w", text, err)
		}
		switch i := slices.IndexFunc(specs, func(earlier Spec) bool { return slices.Equal(split(earlier.Path), split(s.Path)) }); {
		case i < 0:
			specs = append(specs, s)
		case specs[i].Dir != s.Dir:
			return nil, twiceError(filepath.Clean(s.Path))
		}
	}
	return specs, nil
}

func checkBelow(path, top string) error {
	switch {
	case abspath.Within(top, path):
		return fmt.Errorf("PATH would hide the whole view at %.300q; give a directory in it", top)
	case !abspath.Within(path, top):
		return fmt.Errorf("PATH lies outside the view at %.300q; write PATH=DIR, with the path in the view first", top)
	}
	return nil
}

func twiceError(path string) error {
	return fmt.Errorf("%.300q is given two directories; give it once", path)
}

func inViewError(dir string) error {
	return fmt.Errorf("DIR, %.300q, lies in the view; give a directory of the site's shared file system", dir)
}

// fromHome is there because a shell leaves a ~ after "=" as it is.
func fromHome(path string) string {
	if home := os.Getenv("HOME"); filepath.IsAbs(home) && (path == "~" || strings.HasPrefix(path, "~/")) {
		return home + path[1:]
	}
	return path
}

// placeOf starts a relative path from the job's working directory or this process's, if it then leads into a view, and otherwise from the first view's top.
func placeOf(path, start string, ats []string) (string, error) {
	if filepath.IsAbs(path) {
		entered, _ := enter(path, ats)
		return entered, nil
	}
	here, err := unix.Getwd()
	if err != nil {
		return "", os.NewSyscallError("getwd", err)
	}
	if !filepath.IsAbs(start) {
		start = here + "/" + start
	}
	for _, from := range []string{start, here} {
		if entered, inside := enter(from+"/"+path, ats); inside {
			return entered, nil
		}
	}
	return ats[0] + "/" + path, nil
}

// enter follows an absolute path until it comes to a view, and then begins it with that one's path.
func enter(path string, ats []string) (entered string, inside bool) {
	views := map[string]string{}
	for _, at := range ats {
		resolved, _ := filepath.EvalSymlinks(at) // A machine that only submits may lack it.
		views[at], views[resolved] = at, at
	}
	here, rest := "/", split(path)
	for links := 0; len(rest) > 0 && links <= maxLinks; {
		here, rest = filepath.Join(here, rest[0]), rest[1:]
		if at, found := views[here]; found {
			return strings.Join(append([]string{at}, rest...), "/"), true
		}
		if target, err := os.Readlink(here); err == nil {
			links, here, rest = links+1, filepath.Dir(here), append(split(target), rest...)
			if filepath.IsAbs(target) {
				here = "/"
			}
		}
	}
	return path, false
}

// split leaves out the names that lead nowhere.
func split(path string) []string {
	return slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
}

// In returns the Specs of the tree at a path.
func In(specs []Spec, at string) []Spec {
	return slices.DeleteFunc(slices.Clone(specs), func(s Spec) bool { return !abspath.Within(s.Path, at) })
}

// Paths returns what the agent is asked for.
func Paths(specs []Spec) (paths [][]byte) {
	for _, s := range specs {
		paths = append(paths, []byte(s.Path))
	}
	return paths
}

// IsReadOnly reports whether a directory will show the snapshot to a job with those Specs.
func IsReadOnly(dir string, ats []string, specs []Spec) bool {
	entered, inside := enter(dir, ats)
	entered = filepath.Clean(entered)
	inside = inside && slices.ContainsFunc(ats, func(at string) bool { return abspath.Within(entered, at) })
	return inside && !slices.ContainsFunc(specs, func(s Spec) bool { return abspath.Within(entered, filepath.Clean(s.Path)) })
}
