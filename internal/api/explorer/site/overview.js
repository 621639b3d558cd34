import { el, set } from "./dom.js";
import { call, lazily } from "./api.js";
import { claimTable } from "./claims.js";
import { card, count, faint, figures, heading, link, notice, number, seconds } from "./parts.js";
import { isMissing, whoIsDown } from "./validators.js";

const watched = 120_000;
let samples = []; // of the load, while this tab has been watching

export async function overview() {
  const o = await call("overview"), node = o.node, now = Date.now();
  samples = [...samples.filter(s => now - s.at < watched), { at: now, open: node.open, ended: node.ended }];
  const timed = o.latest, waits = timed.map(q => q.wait_s).sort((a, b) => a - b);
  const members = lazily("validators", () => call("validators")) ?? [], missing = Math.max(o.absent, members.filter(isMissing).length);

  return { title: "Network", every: 1000, view: [
    heading(`Validator ${node.validator} · height ${number(node.height)}`, "Network"),
    el("div",
      !node.caught_up && notice("bad", "This node is behind the log, or the log has halted. What it shows may be out of date."),
      whoIsDown(members),
      node.overloaded && notice("warn", "This node is refusing new claims until it has caught up with its work. Open claims and appeals carry on.")),
    figures(
      ["Open claims", number(node.open), `${number(o.pending)} being judged, ${number(o.accepted)} accepted`],
      ["Usual wait", waits.length ? seconds(waits[waits.length >> 1]) : "–", waits.length ? `slowest of the last ${waits.length}: ${seconds(waits.at(-1))}` : "none that you may read has ended"],
      ["Disputes", number(o.disputed), "under appeal", o.disputed ? "warn" : "plain"],
      ["Validators", link("validators", `${node.validators - missing} of ${node.validators}`), `present, and ${o.benched} benched`, missing || o.benched ? "warn" : "plain"]),
    el("div.columns.even",
      card("Load, in open claims", loadChart(), el("p.faint", `${pace()} · ${count(o.hearings, "hearing")} under way · model queue ${seconds(o.backlog_s)}`)),
      card("Waits", waitChart(timed.toReversed()), el("p.faint", `From claim to result, for the last ${timed.length} that you may read. The newest of all is number ${number(node.ended)}.`))),
    o.oldest.length > 0 && card("Waiting longest", claimTable(o.oldest.slice(0, 5), ["#Open for", q => seconds(q.wait_s)])),
  ] };
}

function pace() {
  const last = samples.at(-1), noJumpSince = s => last.ended - s.ended <= 100 * (last.at - s.at); // as a recovery makes in the numbers
  const first = samples.find(s => last.at - s.at < 15_000 && noJumpSince(s));
  return first === last ? "Watching" : `${((last.ended - first.ended) * 1000 / (last.at - first.at)).toFixed(1)} results a second`;
}

// A chart is drawn in a square of 100, and stretched to fit.
const chart = (label, top, ...marks) => el("figure.chart", faint(top), set(el("svg",
  [0, 50, 100].map(y => set(el("line"), { x1: 0, x2: 100, y1: y, y2: y })), marks,
), { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": label }));

function roundUp(most) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(most, 10)));
  return Math.max(10, Math.ceil(most / unit) * unit);
}

function loadChart() {
  const top = roundUp(Math.max(...samples.map(s => s.open))), from = samples[0].at, span = Math.max(samples.at(-1).at - from, 1);
  const height = s => 100 - 100 * s.open / top;
  const points = [...samples.map(s => [100 * (s.at - from) / span, height(s)]), [100, height(samples.at(-1))]].join(" ");
  return chart("Open claims while you have been watching", number(top),
    set(el("polygon"), { points: `0,100 ${points} 100,100` }), set(el("polyline"), { points }));
}

function waitChart(questions) {
  const top = roundUp(Math.max(0, ...questions.map(q => q.wait_s))), width = 100 / Math.max(questions.length, 30);
  return chart("The wait of each of the latest claims", `${number(top)} s`, questions.map((q, i) => set(
    el(q.status === "final" ? "rect.calm" : "rect.warn", el("title", `${q.contract}: ${q.status} after ${seconds(q.wait_s)}`)),
    { x: i * width, width: width * 0.7, y: 100 - 100 * q.wait_s / top, height: 100 * q.wait_s / top })));
}
