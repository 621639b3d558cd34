# Bugs

Independent reviews reproduced these. Each page says how one showed, what caused it, how it was fixed and at what cost, and which test shows it.
Those that are still open are in the README's [known issues](../../README.md#known-issues).
