// A book of policies in a CSV file. The nodes read it, so that it means the same to every client.
import { base64 } from "@scure/base";
import { inFull } from "./nodes.js";
import { json, part, type Session } from "./session.js";
import type { BookFormat, CallOptions, ImportReport, Policy, RejectedRow } from "./types.js";

const maxBytes = 4 << 20;
const rowsShown = 20;

/** No policy was made, since these rows of the file are bad. */
export class RejectedRowsError extends Error {
  override name = "RejectedRowsError";

  constructor(readonly rejected: RejectedRow[]) {
    const line = ({ row, column, cause }: RejectedRow) =>
      `\n  row ${row}${column ? `, column ${column}` : ""}: ${cause}`;
    super(
      `no policy was made, since ${rejected.length} rows were rejected:${rejected.slice(0, rowsShown).map(line).join("")}`,
    );
  }
}

/** Text gets a byte-order mark, so that no `encoding` can misread it. */
export const bookFile = (csv: Uint8Array | string): Uint8Array =>
  typeof csv === "string" ? new TextEncoder().encode("\ufeff" + csv.replace(/^\ufeff/, "")) : csv;

/** Returns a file's policies, as over a third of the nodes read and check them. */
export async function readBook(
  session: Session,
  template: string,
  csv: Uint8Array | string,
  format: BookFormat,
  options?: CallOptions,
): Promise<Policy[]> {
  const file = bookFile(csv);
  if (file.length > maxBytes)
    throw new RangeError("a node reads at most 4 MiB; split the file, or use `tallyhall contract import`");
  const [author, path] = [session.author, `/v1/templates/${part(template)}/imports`];
  const body = json({ ...format, file: base64.encode(file), dry_run: true });
  const headers = () => author.call("POST", path, body);
  const believe = ({ rejected, contracts }: ImportReport) => ({
    rejected: [...rejected],
    contracts: [...(contracts ?? [])],
  });
  const call = { path, method: "POST", headers, body, believe, word: inFull, patient: true };
  const { rejected, contracts } = await session.nodes.anywhere(call, session.signal(options));
  if (rejected.length > 0) throw new RejectedRowsError(rejected);
  return contracts;
}
