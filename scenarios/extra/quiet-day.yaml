# The default load, with no story and no liars.
name: quiet-day
seed: 22
expect: {refused_share: 0, seats_per_question: 15}
