# Half of the reports give no date, or only a day, a week or a month, and a quarter give approximate figures, while a fifth cheat.
# Vagueness may leave a claim unresolved, but it excuses nothing else. So the default limits stay: no cheater is paid, no loss is
# paid twice, and a claim that most of its sites prove is settled as often as any other.
name: vague
seed: 41
load: {rate: 1000, payable: 0.3, fraud: 0.05, repeat: 0.1}
web: {undated: 0.2, roughly_dated: 0.3, approximate: 0.25, silent: 0.05}
models: {vague: 0.02}
faults:
  liars: {cheat: 0.2}
expect: {false_outcomes: 0, refused_share: 0, honest_benched_share: 0.05}
