#!/usr/bin/env python3
import os
from kit.sdk import Broken, main, policy, subprocess


APP = """
import { Tallyhall } from "@tallyhall/sdk";
const hall = new Tallyhall(JSON.parse(process.argv[2]));
let failed = 0;
const guarded = (call) => call.catch((error) => { failed++; console.error("caught", String(error)); });
for (let n = 0; n < 40; n += 8)
  await Promise.all([0, 1, 2, 3, 4, 5, 6, 7].map((k) => guarded(hall.ask({ contract: "p-1", key: `claim-${n + k}` }))));
console.log(`lived; ${failed} of 40 calls failed`);
"""


def trial(net, control):
    app = net.typescript()
    net.publish("port")
    net.create("port", [policy("p-1")])
    net.story("kessa", 55)
    with open(os.path.join(app, "app.mjs"), "w") as file:
        file.write(APP)
    lies = {"retry_after_s": (503, "1" if control else '{"toString":0}'), "salt": (404, '""' if control else "[" * 20000 + "]" * 20000)}
    saw = {}
    for member, (status, value) in lies.items():
        told, problem = [], f'{{"status":{status},"title":"No","code":"unavailable","{member}":{value}}}'.encode()
        liar = net.serve(lambda *_: told.append(1) or (status, {"Content-Type": "application/problem+json"}, problem))
        done = subprocess.run(["node", "app.mjs", net.config(net.urls[:3] + [liar])], cwd=app, capture_output=True, text=True, timeout=150)
        print(*[line for line in done.stderr.replace(app, ".").splitlines() if "Error" in line or " at " in line][:4], sep="\n")
        if not told:
            raise Broken("the liar was never asked")
        saw[member] = done.stdout.strip() or f"the process died, with code {done.returncode}"
    return any("lived; 0 of" not in end for end in saw.values()), f"one node of four lied in a problem's member: {saw}"


main(trial)
