package accounts

// ForgetIdle leaves only so many contracts in memory.
func (b *Books) ForgetIdle(most int) { b.forgetIdle(most) }
