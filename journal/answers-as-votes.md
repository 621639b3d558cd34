# answers-as-votes
