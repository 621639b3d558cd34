# shellcheck shell=sh disable=SC2034
# Divides the machine between tests on real processes, which have deadlines, and all other work. The checks read it.
#
#   timed_cores, other_cores  how many cores each kind has
#   on_timed, on_other        put one before a command, to keep it to those cores
#
# A machine that is small or has no taskset is not divided. Both prefixes are then empty, and each kind has all the cores in its turn.

cores=${GOMAXPROCS:-$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)}
timed_cores=$cores other_cores=$cores on_timed='' on_other=''

# The cores that this process may use, one on each line. taskset gives them as "0-3,8".
allowed=$(LC_ALL=C taskset -cp $$ 2>/dev/null | sed 's/.* //' | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')

# With fewer than 16 cores of their own, the tests on real processes do better on the whole machine.
if [ $((5 * cores / 8)) -ge 16 ] && [ "$(echo "$allowed" | grep -c .)" -eq "$cores" ]; then
	timed_cores=$((5 * cores / 8))
	other_cores=$((cores - timed_cores))
	on_timed="taskset -c $(echo "$allowed" | tail -n $timed_cores | paste -s -d , -)"
	on_other="taskset -c $(echo "$allowed" | head -n $other_cores | paste -s -d , -)"
fi
