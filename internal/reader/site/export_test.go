package site

import dto "github.com/prometheus/client_model/go"

// SlowPeers returns how often this process has found a peer slow.
func SlowPeers() float64 {
	var m dto.Metric
	_ = slowPeers.Write(&m)
	return m.GetCounter().GetValue()
}
