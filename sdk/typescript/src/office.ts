// All that an application does besides asking: templates, policies, keys and webhooks.
// What it reads is one node's word, but for the account and its keys.
import { base64, hex } from "@scure/base";
import { BadProofError, RefusedError, type Load } from "./errors.js";
import { clashes, inParts, lotsAtOnce, lotsOf, placed, withLoad, type Lot } from "./load.js";
import { eachLot } from "./lots.js";
import { inFull } from "./nodes.js";
import { json, part, type Draft, type Session } from "./session.js";
import { generateKey, templateDigest } from "./signing.js";
import type * as api from "./types.js";
import type { CallOptions } from "./types.js";

const changesAtOnce = 8; // Each waits some blocks for its receipt.

const allScopes: api.Key["scopes"] = ["read", "ask", "appeal", "manage"];

function joined(pages: api.ChangeCheck[]): api.ChangeCheck {
  return {
    changed: pages.flatMap((page) => [...page.changed]),
    proposed: pages.flatMap((page) => [...page.proposed]),
    unchanged: pages.reduce((sum, page) => sum + page.unchanged, 0),
    refused: pages.flatMap((page) => [...page.refused]),
  };
}

export class Office {
  readonly #session: Session;

  constructor(session: Session) {
    this.#session = session;
  }

  /** Publishes a template, given as YAML. The name that it returns is proved. */
  async publish(source: string, options?: CallOptions): Promise<api.Template> {
    const request = this.#session.adopt({ kind: "publish", body: source });
    const believe = (reply: api.Template, receipt: api.Receipt) => {
      if (reply.name !== receipt.template || receipt.terms !== templateDigest(source)) {
        throw new BadProofError("the reply is about another template");
      }
      return { ...reply, source, receipt };
    };
    return this.#session.take(request, { path: "/v1/templates", body: json({ source }) }, believe, options);
  }

  template(name: string, options?: CallOptions): Promise<api.Template> {
    return this.#session.read(`/v1/templates/${part(name)}`, options);
  }

  templates(options?: CallOptions): AsyncGenerator<api.TemplateSummary> {
    return this.#session.list("/v1/templates", "templates", {}, options);
  }

  /**
   * Makes any number of contracts. It checks them all first, and makes none if any is bad.
   * An error's `load` says what was made, and it is safe to send them all again.
   */
  async create(template: string, policies: api.Policy[], options?: CallOptions): Promise<void> {
    const path = `/v1/templates/${part(template)}/contracts`;
    const load: Load = { made: [], inDoubt: [], refused: new Map() };
    try {
      if (policies.length > 1) load.refused = await this.checkPolicies(template, policies, options);
      const [bad] = load.refused.values();
      if (bad) throw new RefusedError(bad.problem);
      await this.#eachLot(policies, options, async ({ first, ids, array, body }, signal) => {
        const draft = { kind: "create", subject: template, body: array } as const;
        await this.#session.acknowledge(draft, { path, body }, { signal }).catch((error) => {
          if (!(error instanceof RefusedError && error.forGood)) load.inDoubt.push(...ids);
          throw error instanceof RefusedError ? placed(error.problem, first) : error;
        });
        load.made.push(...ids);
      });
    } catch (error) {
      throw policies.length > 1 ? withLoad(error as Error, load) : error;
    }
  }

  /** Returns why each policy would be refused that would be, by its index, as over a third of the nodes report it. */
  async checkPolicies(template: string, policies: api.Policy[], options?: CallOptions): Promise<Load["refused"]> {
    const path = `/v1/templates/${part(template)}/checks`;
    const [author, refused] = [this.#session.author, clashes(policies)];
    await this.#eachLot(policies, options, async ({ first, body }, signal) => {
      const headers = () => author.call("POST", path, body);
      const believe = (reply: api.PolicyCheck) => [...reply.refused];
      const call = { path, method: "POST", headers, body, believe, word: inFull, patient: true };
      for (const { index, problem } of await this.#session.nodes.anywhere(call, signal))
        refused.set(first + index, placed(problem, first));
    });
    return new Map([...refused].sort(([a], [b]) => a - b));
  }

  /** A book may be of any size, so the timeout is for each of its requests. */
  #eachLot(
    book: api.Policy[],
    options: CallOptions | undefined,
    send: (lot: Lot, signal: AbortSignal) => Promise<void>,
  ) {
    const whole = options?.signal ?? new AbortController().signal;
    return eachLot(lotsOf(book), lotsAtOnce, whole, (lot, own) =>
      inParts(book, lot, (some) => send(some, options?.signal ? own : this.#session.signal())),
    );
  }

  contract(id: string, options?: CallOptions): Promise<api.Contract> {
    return this.#session.read(`/v1/contracts/${part(id)}`, options);
  }

  contracts(filter: api.ContractFilter = {}, options?: CallOptions): AsyncGenerator<api.Contract> {
    return this.#session.list("/v1/contracts", "contracts", filter, options);
  }

  /** Changes a policy from now on, and never backward. Like the next two, it happens once for each key. */
  amend(id: string, key: string, change: api.Amendment, options?: CallOptions): Promise<void> {
    return this.#revise({ kind: "amend", key, subject: id }, "amendments", change, options);
  }

  renew(id: string, key: string, change: api.Renewal, options?: CallOptions): Promise<void> {
    return this.#revise({ kind: "renew", key, subject: id }, "renewals", change, options);
  }

  cancel(id: string, key: string, change: api.Cancellation = {}, options?: CallOptions): Promise<void> {
    return this.#revise({ kind: "cancel", key, subject: id }, "cancellations", change, options);
  }

  /** Gives a policy another template or other sources. A claimant consents by sending the move that was proposed. */
  move(id: string, key: string, move: api.Move, options?: CallOptions): Promise<void> {
    return this.#revise({ kind: "move", key, subject: id }, "moves", move, options);
  }

  /** The dry run of {@link changeAll}. */
  async checkChange(change: api.PolicyChange, options?: CallOptions): Promise<api.ChangeCheck> {
    return joined(await this.#checkPages(change, this.#session.signal(options)));
  }

  /**
   * Moves, amends, renews or cancels the policies that a filter picks.
   * If any would be refused it changes none, unless told to skip those. After any error, call it again.
   */
  async changeAll(
    change: api.PolicyChange,
    options?: CallOptions & { skipRefused?: boolean },
  ): Promise<api.ChangeCheck> {
    const signal = this.#session.signal(options);
    const pages = await this.#checkPages(change, signal);
    const found = joined(pages);
    const [bad] = found.refused;
    if (bad && !options?.skipRefused) throw new RefusedError(bad.problem);
    const lots = pages.map((page) => [...page.changed, ...page.proposed]).filter((ids) => ids.length > 0);
    await eachLot(lots, changesAtOnce, signal, async (contracts, signal) => {
      const body = json({ ...change, contracts });
      const draft = { kind: "change_all", key: crypto.randomUUID(), body } as const;
      await this.#session.acknowledge(draft, { path: "/v1/changes", body }, { signal });
    });
    return found;
  }

  async #checkPages(change: api.PolicyChange, signal: AbortSignal): Promise<api.ChangeCheck[]> {
    if (change.contracts || change.rows)
      throw new TypeError("the filter alone picks the policies, so leave out contracts and rows");
    const [author, body] = [this.#session.author, json(change)];
    const pages: api.ChangeCheck[] = [];
    const believe = (page: api.ChangeCheck) => ({ ...page, ...joined([page]) });
    do {
      const cursor = pages.at(-1)?.next;
      const path = `/v1/changes/checks${cursor ? `?cursor=${part(cursor)}` : ""}`;
      const headers = () => author.call("POST", path, body);
      const call = { path, method: "POST", headers, body, believe, patient: true };
      pages.push(await this.#session.nodes.anywhere(call, signal));
    } while (pages.at(-1)?.next);
    return pages;
  }

  /** Stops policies being made from a version of a template, or moved to it, for good. Those that have it go on. */
  async retire(template: string, options?: CallOptions): Promise<void> {
    const path = `/v1/templates/${part(template)}/retirement`;
    await this.#session.acknowledge({ kind: "retire", subject: template }, { path }, options);
  }

  /** Every revision of a policy, oldest first. */
  async policyHistory(id: string, options?: CallOptions): Promise<api.Revision[]> {
    return (await this.#session.read<{ revisions: api.Revision[] }>(`/v1/contracts/${part(id)}/history`, options))
      .revisions;
  }

  /** Has the network check a policy on a schedule, and open its claim when it would pay. */
  watch(id: string, schedule: api.Schedule, options?: CallOptions): Promise<void> {
    return this.#revise({ kind: "watch", key: crypto.randomUUID(), subject: id }, "watch", schedule, options);
  }

  async unwatch(id: string, options?: CallOptions): Promise<void> {
    const stop = { kind: "watch", key: crypto.randomUUID(), subject: id, body: "null" } as const;
    await this.#session.acknowledge(stop, { path: `/v1/contracts/${part(id)}/watch`, method: "DELETE" }, options);
  }

  /** What the sites of a policy can carry, as one node reports it. */
  async sites(id: string, options?: CallOptions): Promise<api.SiteRate[]> {
    return (await this.#session.read<api.SiteList>(`/v1/contracts/${part(id)}/sites`, options)).sites;
  }

  watches(filter: { failing?: boolean } = {}, options?: CallOptions): AsyncGenerator<api.Watch> {
    return this.#session.list("/v1/watches", "watches", filter, options);
  }

  /** Asks every policy of the application's that shares this one's template and subject, once for each key. */
  async startSweep(id: string, key: string, args: object = {}, options?: CallOptions): Promise<void> {
    const body = json(args);
    await this.#session.acknowledge(
      { kind: "ask_all", key, subject: id, body },
      { path: `/v1/contracts/${part(id)}/sweeps`, body: `{"args":${body}}` },
      options,
    );
  }

  /** How far a sweep has got. That it is done takes over a third of the nodes. */
  sweep(key: string, options?: CallOptions): Promise<api.Sweep> {
    const word = (sweep: api.Sweep) => (sweep.done ? inFull(sweep) : undefined);
    return this.#session.readAgreed(`/v1/sweeps/${part(key)}`, options, word);
  }

  async #revise(
    draft: Draft & { subject: string },
    route: string,
    change: object,
    options?: CallOptions,
  ): Promise<void> {
    const body = json(change);
    await this.#session.acknowledge(
      { ...draft, body },
      { path: `/v1/contracts/${part(draft.subject)}/${route}`, body },
      options,
    );
  }

  /** Lets another application sign requests. Only an admin may. */
  // `admin` lets it enrol others. It is off since a thief of its key could too: give it only to whoever
  // runs enrolment. Not measured; see journal/membership.md.
  async enrol(app: Omit<api.Application, "key"> & { publicKey: Uint8Array }, options?: CallOptions): Promise<void> {
    const body = json({
      name: app.name,
      key: base64.encode(app.publicKey),
      allowance: app.allowance,
      admin: app.admin || undefined,
    });
    await this.#session.acknowledge({ kind: "enrol", body }, { path: "/v1/applications", body }, options);
  }

  /** Lists all of them for an admin, and for anyone else only itself. */
  applications(options?: CallOptions): AsyncGenerator<api.Application> {
    return this.#session.list("/v1/applications", "applications", {}, options);
  }

  /** Says whose credentials these are, and what they may do. */
  account(options?: CallOptions): Promise<api.Account> {
    return this.#session.readAgreed("/v1/account", options);
  }

  async keys(options?: CallOptions): Promise<api.Key[]> {
    return (await this.#session.readAgreed<{ keys: api.Key[] }>("/v1/keys", options)).keys;
  }

  /** Lets another key sign too. It can have no more scopes, and no longer a life, than the client's own. */
  async addKey(key: api.Key, options?: CallOptions): Promise<void> {
    onlyMembers(key, "name", "public_key", "scopes", "expires_at", "limit");
    onlyMembers(key.limit ?? {}, "template", "prefix");
    const expires = key.expires_at == null ? undefined : Date.parse(key.expires_at);
    // On the log, 0 is never.
    if (Number.isNaN(expires) || expires === 0) throw new TypeError("expires_at is a time, like 2027-01-31T00:00:00Z");
    const signed = json({
      name: key.name || undefined,
      public: base64.encode(hex.decode(key.public_key)),
      scopes: allScopes.filter((scope) => key.scopes.includes(scope)),
      expires,
      limit: key.limit
        ? { template: key.limit.template || undefined, prefix: key.limit.prefix || undefined }
        : undefined,
    });
    await this.#session.acknowledge(
      { kind: "add_key", key: crypto.randomUUID(), body: signed },
      { path: "/v1/keys", body: json(key) },
      options,
    );
  }

  /** Makes a token. Its secret is made here, and no node learns it. */
  async createToken(
    terms: Omit<api.Key, "public_key">,
    options?: CallOptions,
  ): Promise<{ token: string; key: api.Key }> {
    const { key: secret, publicKey } = generateKey();
    const key = { ...terms, public_key: hex.encode(publicKey) };
    await this.addKey(key, options);
    return { token: `th_${secret}_${this.#session.author.app}`, key };
  }

  /** Ends a key or a token, given its public key in hexadecimal. */
  async revokeKey(publicKey: string, options?: CallOptions): Promise<void> {
    const revocation = { kind: "revoke_key", key: crypto.randomUUID(), subject: publicKey } as const;
    await this.#session.acknowledge(revocation, { path: `/v1/keys/${part(publicKey)}`, method: "DELETE" }, options);
  }

  /** Names the validators that keep the statements made on the application's contracts. */
  async setKeepers(keepers: number[], options?: CallOptions): Promise<void> {
    const body = json({ keepers });
    await this.#session.acknowledge(
      { kind: "configure", key: crypto.randomUUID(), body },
      { path: "/v1/account/keepers", body },
      options,
    );
  }

  /** The tokens that validators have spent for the application, and its cap. */
  spending(options?: CallOptions): Promise<api.Spending> {
    return this.#session.read("/v1/account/spending", options);
  }

  /** Replaces the cap, and `{}` removes it. At the cap, new questions are refused with the code `cap_reached`. */
  // `pause_watches` makes the cap hold for watches too. It is off since a missed incident falls on the holder: turn it
  // on if the budget matters more. Not measured; see journal/counting-tokens.md.
  async setCap(cap: api.Cap, options?: CallOptions): Promise<void> {
    onlyMembers(cap, "daily", "monthly", "pause_watches");
    const { daily, monthly, pause_watches } = cap;
    if (![daily, monthly].every((limit) => Number.isInteger(limit ?? 0)))
      throw new TypeError("a cap is a whole number");
    // What is signed leaves out all that is zero.
    const body = JSON.stringify({ daily, monthly, pause_watches }, (_, value) => value || undefined);
    await this.#session.acknowledge(
      { kind: "set_cap", key: crypto.randomUUID(), body },
      { path: "/v1/account/cap", body },
      options,
    );
  }

  // A webhook lives at one node, which is named by its URL.

  setWebhook(node: string, hook: api.Webhook, options?: CallOptions): Promise<api.WebhookStatus> {
    return this.#session.changeAt(node, { path: "/v1/webhooks", method: "POST", body: json(hook) }, options);
  }

  webhook(node: string, name: string, options?: CallOptions): Promise<api.WebhookStatus> {
    return this.#session.callAt(node, { path: `/v1/webhooks/${part(name)}` }, options);
  }

  async webhooks(node: string, options?: CallOptions): Promise<api.WebhookStatus[]> {
    return (await this.#session.callAt<{ webhooks: api.WebhookStatus[] }>(node, { path: "/v1/webhooks" }, options))
      .webhooks;
  }

  /** Has the node send every event again that follows the one with this id. */
  replayWebhook(node: string, name: string, after: string, options?: CallOptions): Promise<api.WebhookStatus> {
    return this.#session.changeAt(
      node,
      { path: `/v1/webhooks/${part(name)}/replay`, method: "POST", body: json({ after }) },
      options,
    );
  }

  async removeWebhook(node: string, name: string, options?: CallOptions): Promise<void> {
    await this.#session.changeAt(node, { path: `/v1/webhooks/${part(name)}`, method: "DELETE" }, options);
  }

  status(options?: CallOptions): Promise<api.NodeStatus> {
    return this.#session.read("/v1/status", options);
  }

  /** Lists the validators of the present epoch. */
  validators(options?: CallOptions): Promise<api.Validator[]> {
    return this.#session.read("/v1/validators", options);
  }

  /** What each validator did in a month, such as "2027-01". Over a third of the nodes agree on one that is closed. */
  timesheet(month = "", options?: CallOptions): Promise<api.Timesheet> {
    const word = (sheet: api.Timesheet) => (sheet.closed ? inFull(sheet) : `open ${sheet.month}`);
    return this.#session.readAgreed(`/v1/validators/timesheet?month=${part(month)}`, options, word);
  }

  /** A validator's latest dissents in a month. */
  dissents(validator: number, month = "", options?: CallOptions): Promise<api.DissentList> {
    return this.#session.read(`/v1/dissents?validator=${validator}&month=${part(month)}`, options);
  }

  /** Returns an epoch that has begun. The present one's number is in the status. */
  epoch(number: number, options?: CallOptions): Promise<api.Epoch> {
    return this.#session.read(`/v1/epochs/${number}`, options);
  }

  /** Hands in a change that the validators have signed, and resolves once it has begun. It needs no credentials. */
  handIn(document: Uint8Array, options?: CallOptions): Promise<api.Epoch> {
    const [headers, body] = [{ "Content-Type": "application/json" }, json({ document: base64.encode(document) })];
    const word = ({ number, first }: api.Epoch) => inFull([number, first]);
    const call = { path: "/v1/epochs", method: "POST", headers, body, believe: (reply: api.Epoch) => reply, word };
    return this.#session.nodes.anywhere(call, this.#session.signal(options));
  }
}

/** No node looks at a member that is not signed. So a misspelt limit would be no limit, and nobody would say so. */
function onlyMembers<T extends object>(given: T, ...known: (keyof T)[]): void {
  const unknown = Object.keys(given).find((name) => !known.includes(name as keyof T));
  if (unknown !== undefined) throw new TypeError(`${unknown} is none of ${known.join(", ")}`);
}
