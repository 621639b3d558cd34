package report

// fewestLoadedSteps are needed to tell what a byte adds to a block's time.
const fewestLoadedSteps = 4

// loopGain returns the share of a block's time that its bytes cause, while questions arrive: the seconds that a byte adds to a
// block, times the bytes that the log carries in a second. A slow block gathers more bytes, so a block takes 1/(1 - gain) times
// as long as an empty one. Both factors are medians, so that a few stalls do not decide. It is nil if too few steps were measured.
func loopGain(steps []Stretch) *float64 {
	type block struct{ bytes, seconds float64 }
	var blocks []block
	var slopes, rates []float64
	for _, s := range steps {
		b := block{s.Figures["block_bytes"].Median, s.Figures["block_interval_seconds"].Median}
		if s.Sent == 0 || b.bytes == 0 || b.seconds == 0 {
			continue
		}
		for _, other := range blocks {
			if other.bytes != b.bytes {
				slopes = append(slopes, (b.seconds-other.seconds)/(b.bytes-other.bytes))
			}
		}
		blocks, rates = append(blocks, b), append(rates, b.bytes/b.seconds)
	}
	if len(blocks) < fewestLoadedSteps {
		return nil
	}
	return new(max(spreadOf(slopes).Median, 0) * spreadOf(rates).Median)
}

// whileLoaded returns the median, over the steps in which questions arrived, of a figure's median. It is nil if none has the figure.
func whileLoaded(steps []Stretch, figure string) *float64 {
	var values []float64
	for _, s := range steps {
		if s.Sent > 0 && s.Figures[figure].Of > 0 {
			values = append(values, s.Figures[figure].Median)
		}
	}
	if len(values) == 0 {
		return nil
	}
	return new(spreadOf(values).Median)
}
