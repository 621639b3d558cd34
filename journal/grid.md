# The grid: do the limits hold when the scenarios are varied?

`tallyhall sim grid` runs the variations in `scenarios/extra/grid.yml`. Its first findings are in
[changing-pages](changing-pages.md) and [reading-sources](reading-sources.md).
