package link

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

const limitTimeout = 10 * time.Second

// Change is what an operator wants of the settings. What is nil stays as it is.
type Change struct {
	LinkRate, ReadRate *int64
	Weights            []string // each JOB=N
}

// Limits are the settings. A rate of zero is no cap, and a job not listed has weight 1.
type Limits struct {
	LinkRate int64              `json:"link_bytes_per_second"`
	ReadRate int64              `json:"read_bytes_per_second"`
	Weights  map[string]float64 `json:"weights"`
}

// Limit applies a change, whole or not at all, to the running source that cfg describes.
func Limit(ctx context.Context, cfg *config.Config, change Change) (Limits, error) {
	request := &pb.LinkLimits{LinkBytesPerSecond: change.LinkRate, ReadBytesPerSecond: change.ReadRate, Weights: map[string]float64{}}
	for _, text := range change.Weights {
		at := strings.LastIndexByte(text, '=')
		weight, err := strconv.ParseFloat(text[at+1:], 64)
		if at < 1 || err != nil {
			return Limits{}, fmt.Errorf("%q is not a job and a weight; write it like train-7=4", text)
		}
		request.Weights[pb.LinkName(text[:at])] = weight
	}
	if cfg.Source == nil {
		return Limits{}, fmt.Errorf("%s has no [source] section; run this at the source, with its config", cfg.Path)
	}
	id, err := wire.LoadIdentity(cfg.TLS)
	if err != nil {
		return Limits{}, err
	}
	conn, err := id.Dial(cfg.Source.Listen, pki.Source)
	if err != nil {
		return Limits{}, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, limitTimeout)
	defer cancel()
	reply, err := pb.NewLinkClient(conn).Limit(wire.SayWhoAsks(ctx), request)
	switch answer := status.Convert(err); answer.Code() {
	case codes.OK:
	case codes.Unavailable, codes.DeadlineExceeded:
		return Limits{}, fmt.Errorf("the source at %s doesn't answer (%s); start `farsnap source`", cfg.Source.Listen, answer.Message())
	default:
		return Limits{}, errors.New(answer.Message())
	}
	limits := Limits{LinkRate: reply.GetLinkBytesPerSecond(), ReadRate: reply.GetReadBytesPerSecond(), Weights: map[string]float64{}}
	maps.Copy(limits.Weights, reply.Weights)
	return limits, nil
}
