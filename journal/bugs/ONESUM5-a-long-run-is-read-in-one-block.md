# ONESUM5: x

**Open.**
