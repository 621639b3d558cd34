"""The checker's web and models, with a page for every /port/PLACE/INCIDENT, and delays that can be set.
A host or a reader's model that is "down" with a number is only slow, by that many seconds."""

import asyncio
import os
import sys
import time
import zlib

sys.path.insert(0, os.path.join(os.environ.get("SRC", "."), "promises/check"))
import book
import world

S, page, model, send = world.Server, world.Server.page, world.Server.model, world.Server.send
later = lambda *a: asyncio.get_running_loop().call_later(*a)


def any_page(self, reader, url):
    how = world.faults["web"].get(str(reader)) or world.down.get(url.split("/")[2]) or 0
    if isinstance(how, str):
        return page(self, reader, url)
    world.counts["fetches"] += 1
    if "/port/" not in url:
        return later(how, self.send, 404, "no such page", "text/plain")
    subject = url.partition("/port/")[2]
    h = zlib.crc32(subject.encode())
    kind, body = book.page(subject, book.closure(world.config["epoch"] - (1 + h // 7 % 30) * 4 * 86400, (12, 31, 55, 80)[h % 4]))
    later(how, self.send, 200, body.replace("@EDITION@", str(reader)), kind)


def slow_model(self, reader, body):
    later(world.config.get("think", 0), model, self, reader, body)


S.page, S.model = any_page, slow_model
asyncio.run(world.main())
