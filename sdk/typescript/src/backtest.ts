// What a book would have been paid over saved history. A node runs it, with the code that pays.
import { base64 } from "@scure/base";
import { bookFile } from "./import.js";
import { json, type Session } from "./session.js";
import type { Backtest, BacktestReport, CallOptions } from "./types.js";

const maxBytes = 6 << 20;
const longestRun = 30_000;

const bytesOf = (file: Uint8Array | string) => (typeof file === "string" ? new TextEncoder().encode(file) : file);

export async function runBacktest(
  session: Session,
  { book, pages, ...rest }: Backtest,
  options?: CallOptions,
): Promise<BacktestReport> {
  const body = json({
    ...rest,
    file: base64.encode(bookFile(book)),
    pages: Object.fromEntries(Object.entries(pages).map(([name, page]) => [name, base64.encode(bytesOf(page))])),
  });
  if (bytesOf(body).length >= maxBytes)
    throw new RangeError("a node takes a request of under 6 MiB; use `tallyhall contract backtest`");
  const [author, path] = [session.author, "/v1/backtests"];
  const headers = () => author.call("POST", path, body);
  const believe = (report: BacktestReport) => ({ ...report, versions: [...report.versions] });
  const call = { path, method: "POST", headers, body, believe, hold: longestRun, patient: true };
  return session.nodes.anywhere(call, session.signal(options));
}
