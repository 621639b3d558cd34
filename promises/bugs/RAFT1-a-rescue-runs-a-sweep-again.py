"""See README.md. OLD names the program of b06ceb11, which is built if that is not set."""

from kit.diverged import play, swept_again
from kit.recoveries import main

main(play(swept_again))
