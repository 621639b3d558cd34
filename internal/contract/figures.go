package contract

// Figures returns the least and the most that an answer gives for each number and time that validators compare.
// All of one template's answers have equally many, but for those that are inconclusive, which have none.
func (t *Template) Figures(a Answer) (figures []float64) {
	a, err := t.adopt(a)
	if err != nil || a.Inconclusive() != "" {
		return nil
	}
	for _, f := range a.body.figures {
		figures = append(figures, f.low, f.high)
	}
	return figures
}
