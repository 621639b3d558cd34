// How the answers of one round spread. It reads the same with seven seats as with 400.
import { el, set } from "./dom.js";
import { count, faint, gist, number, value, words } from "./parts.js";

const groupsShown = 5, bins = 40;

export function spread(round, factors = []) {
  const seats = round.seats.filter(s => s.answer), decided = round.verdict !== "open";
  const measured = factors.filter(f => seats.some(s => typeof s.answer[f.field] === "number"));
  return [
    el("p", decided ? [el("b", `${round.agreed} of ${seats.length}`), " who answered agree"] : [el("b", seats.length), " have answered so far"],
      round.verdict === "passed" && `, where ${round.bar} were needed`, ". ", faint("Each read the sources for itself, and answered in secret.")),
    measured.slice(0, 2).map(f => histogram(f, seats.filter(s => typeof s.answer[f.field] === "number"), decided)),
    groups(seats, factors, decided),
  ];
}

const toneOf = (agrees, decided) => !decided ? "plain" : agrees ? "calm" : "warn";

// groups tells answers apart only by the fields that decide the award.
function groups(seats, factors, decided) {
  const deciding = answer => answer.inconclusive || !factors.length ? answer : Object.fromEntries(factors.filter(f => f.field in answer).map(f => [f.field, answer[f.field]]));
  const alike = [...Map.groupBy(seats, s => [value(deciding(s.answer)), s.agrees, s.award].join()).values()].sort((a, b) => b.length - a.length);
  const row = ([first, ...rest]) => el("li." + toneOf(first.agrees, decided),
    el("b", rest.length + 1), set(el("progress"), { max: seats.length, value: rest.length + 1, "aria-hidden": true }),
    gist(deciding(first.answer)), faint([decided && !first.agrees && "differs", !first.answer.inconclusive && `worth ${number(first.award ?? 0)}`].filter(Boolean).join(" · ")));
  return [
    el("ul.groups", alike.slice(0, groupsShown).map(row)),
    alike.length > groupsShown && el("details", el("summary", count(alike.length - groupsShown, "other answer")), el("ul.groups", alike.slice(groupsShown).map(row))),
  ];
}

// The axis has the line and the middle of the answers on it. A wild one must not squash those, so it is drawn at the edge.
function axis(values, line) {
  const core = [values.toSorted((a, b) => a - b)[values.length >> 1], line].filter(n => n !== undefined);
  const [least, most] = [Math.min(...core), Math.max(...core)], reach = Math.max(most - least, Math.abs(most) / 10) || 1;
  const near = [...core, ...values.filter(n => n >= least - 3 * reach && n <= most + 3 * reach)];
  const [low, high] = [Math.min(...near), Math.max(...near)], margin = Math.max(high - low, reach) / 4;
  return n => Math.min(98, Math.max(2, 100 * (n - low + margin) / (high - low + 2 * margin)));
}

function histogram({ field, unit, side, line = side && 0 }, seats, decided) {
  const of = s => s.answer[field], place = axis(seats.map(of), line), floor = 84, tallest = 46;
  const at = n => place(n) + "%", paysAbove = side === "over" || side === "from";
  const binOf = s => [Math.round(place(of(s)) * bins / 100), side && s.award > 0];
  const bars = [...Map.groupBy(seats, s => binOf(s).join()).values()].sort((a, b) => b.length - a.length);
  const labelled = [];
  const bar = group => {
    const values = group.map(of).sort((a, b) => a - b), middle = values[values.length >> 1], height = Math.max(4, tallest * group.length / bars[0].length);
    const roomy = labelled.every(x => Math.abs(x - place(middle)) > (innerWidth < 700 ? 17 : 9));
    if (roomy) labelled.push(place(middle));
    return [
      set(el("rect.bar." + toneOf(group.some(s => s.agrees), decided), el("title", `${group.length} answered ${[...new Set(values)].map(value).join(", ")}`)),
        { x: at(middle), y: floor - height, width: 10, height, rx: 2, transform: "translate(-5)" }),
      (roomy || seats.length < 10) && set(el("text.size", group.length), { x: at(middle), y: floor - height - 5 }),
      roomy && set(el(place(middle) > 92 ? "text.before" : place(middle) < 8 ? "text.after" : "text", value(middle)), { x: at(middle), y: floor + 17 }),
    ];
  };
  const [from, to] = paysAbove ? [place(line), 100] : [0, place(line)], roomOnRight = place(line) < 60;
  const threshold = side && [
    set(el("rect.pays"), { x: from + "%", width: to - from + "%", y: 0, height: floor }),
    set(el("line.threshold"), { x1: at(line), x2: at(line), y1: 0, y2: floor }),
    set(el("text.pays." + (roomOnRight ? "after" : "before"), `pays ${side} ${value(line)}`), { x: at(line), dx: roomOnRight ? 7 : -7, y: 15 }),
  ];
  const [least, most] = [Math.min(...seats.map(of)), Math.max(...seats.map(of))];
  const label = `Answers for ${words(field)} run from ${value(least)} to ${value(most)}.` + (side ? ` The policy pays ${side} ${value(line)}.` : "");
  return el("figure.histogram",
    set(el("svg", threshold, set(el("line"), { x1: 0, x2: "100%", y1: floor, y2: floor }), bars.map(bar)), { role: "img", "aria-label": label }),
    el("figcaption", "Validators, by the ", unit || words(field), " that they found"));
}
