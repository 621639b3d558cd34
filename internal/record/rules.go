package record

// Rules is the version of the rules that this program runs. Every vote record names it. See package epoch.
const Rules = 6
