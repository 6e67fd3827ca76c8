package site

import dto "github.com/prometheus/client_model/go"

// Hedges returns how many this process has sent.
func Hedges() float64 {
	var m dto.Metric
	_ = blockCalls.WithLabelValues(string(hedged)).Write(&m)
	return m.GetCounter().GetValue()
}
