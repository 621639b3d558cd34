package liar

// silent never votes. Its node still signs every seal, so the hall
// takes it for present, and waits out each of its deadlines.
func silent(*Liar) conduct {
	return conduct{plot: func(*sitting) plan { return plan{deed: staysMute} }}
}
