// How much of a reply is read.

/** More than any true reply of a route holds, and so the most that a liar can make a client read there. */
export interface Bound {
  size: number;
  values: number;
}

/** One question, a receipt or a refusal. */
export const small: Bound = { size: 1 << 20, values: 32 << 10 };
const page: Bound = { size: 8 << 20, values: 512 << 10 }; // about 512 KiB, and one item more

// The first route that matches applies. JSON can spell one byte of an application's text as six.
const routes: [RegExp, Bound][] = [
  // Votes: dozens of rounds, of hundreds of seats.
  [/^GET \/v1\/(history|questions\/[^/]+\/(record|export))$/, { size: 64 << 20, values: 2 << 20 }],
  // Rows that are limited by their number, and not by the size of the reply.
  [
    /^(POST \/v1\/(questions|changes|.+\/checks)|GET \/v1\/(watches|contracts\/[^/]+\/history))$/,
    { size: 32 << 20, values: 2 << 20 },
  ],
  [/^(GET \/v1\/(status|questions\/[0-9a-f]+)|POST \/v1\/(questions|contracts|templates)\/.+)$/, small],
];

export function boundOf(method: string, target: string): Bound {
  const route = `${method} ${target.split("?")[0]}`;
  return routes.find(([pattern]) => pattern.test(route))?.[1] ?? page;
}
