package slurm

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"farsnap/internal/base/config"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

// submit runs where a job is submitted. It writes the variables that the job should have instead.
func (s *step) submit(at string, variables io.Writer) error {
	inputs, err := inputsOf(s.env[warmVariable], s.trees...)
	if inputs != "" {
		_, err = fmt.Fprintf(variables, "%s=%s\x00", warmVariable, inputs)
	}
	return cmp.Or(err, s.checkFlags(at))
}

// checkFlags refuses what is sure to fail once it starts. It asks nobody.
func (s *step) checkFlags(at string) error {
	if name := s.env[pinVariable]; name != "" {
		full, err := lease.ResolveName(name)
		if _, plain := pb.SplitName(full, 0); err == nil {
			err = cmp.Or(pb.CheckName(plain), checkReservedName(plain))
		}
		if err != nil {
			return fmt.Errorf("--farsnap-pin: %w", err)
		}
	}
	if _, err := subtreesOf(s.env[subtreeVariable], at).Clean(); err != nil {
		return fmt.Errorf("--farsnap-subtree: %w", err)
	}
	if _, err := parseMaxAge(s.env[maxAgeVariable]); err != nil {
		return err
	}
	if _, err := freshLimit(s.env); err != nil {
		return err
	}
	w := writable{Dir: []byte(s.env[writableVariable]), Size: s.env[sizeVariable], Rebase: s.env[rebaseVariable] == "1", EachNode: s.env[eachNodeVariable] == "1"}
	if _, err := w.request(); err != nil || !s.several {
		return err
	}
	return w.checkSeveralNodes()
}

// sayWhichSnapshot tells a user who submits from inside a view that the job doesn't get its snapshot.
func (s *step) sayWhichSnapshot(user io.Writer) {
	if !s.batch || s.quiet || s.env[pinVariable] != "" || s.env[freshVariable] != "" {
		return
	}
	const newest = "farsnap: the job gets the snapshot that is newest when it starts"
	switch name, number := os.Getenv("FARSNAP_PIN"), os.Getenv("FARSNAP_SNAPSHOT"); {
	case name != "":
		fmt.Fprintf(user, "%s, which may not be this view's (%s); to keep this one, add --farsnap-pin=\"$FARSNAP_PIN\"\n", newest, number)
	case os.Getenv("FARSNAP_PIN_ID") != "":
		fmt.Fprintf(user, "%s, which may not be this view's (%s); to keep this one, run `farsnap pin NAME --like $FARSNAP_PIN_ID` and add --farsnap-pin=NAME\n", newest, number)
	case isInView("."):
		fmt.Fprintf(user, "%s, which may not be this mount's; to keep to one, give the same name to `farsnap mount --pin` and --farsnap-pin\n", newest)
	}
}

var jobPinPrefix = regexp.MustCompile(`^` + pb.SlurmPrefix + `\d+/`)

func checkReservedName(name string) error {
	if strings.HasPrefix(name, pb.SlurmPrefix) && !jobPinPrefix.MatchString(name) && os.Getuid() != 0 {
		return fmt.Errorf("names that begin with %s are kept for jobs' own pins; choose another", pb.SlurmPrefix)
	}
	return nil
}

func parseMaxAge(text string) (maxAge config.Duration, _ error) {
	if text != "" {
		if err := maxAge.Set(text[:min(len(text), maxNameBytes)]); err != nil {
			return 0, fmt.Errorf("--farsnap-max-age: %w", err)
		}
	}
	return maxAge, nil
}
