package certificate

func (s Status) String() string {
	return [...]string{"pending", "accepted", "final", "undetermined"}[s]
}

func (s Side) String() string { return [...]string{"payer", "claimant"}[s] }

func (c Cause) String() string {
	return [...]string{"", "disagreement", "contract_failed", "fault", "needs_move", "beginning_in_doubt", "refuted"}[c]
}

func (r AppealResult) String() string { return [...]string{"open", "lost", "won", "lapsed"}[r] }

func (v Verdict) String() string {
	return [...]string{"open", "passed", "split", "short", "repeated", "adjusted"}[v]
}
