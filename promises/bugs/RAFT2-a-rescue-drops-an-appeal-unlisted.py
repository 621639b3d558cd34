"""See README.md. OLD names the program of b06ceb11, which is built if that is not set."""

from kit.diverged import appeal_dropped, play
from kit.recoveries import main

main(play(appeal_dropped))
