# Voting before the history has come
