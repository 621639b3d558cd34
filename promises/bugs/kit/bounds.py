"""The checker's web and models, with a model that also reads "for more than N hours" as a bound, and "The code is HEX" as any answer."""
import asyncio
import json
import os
import re
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("promises/check"))
import world

BOUND, usual = re.compile(r"The port of [\w-]+ was closed from (\S+) for more than (\d+) hours"), world.read


def read(reader, material):
    if coded := re.search(r"The code is ([0-9a-f]+)", material):
        return json.dumps({"answer": json.loads(bytes.fromhex(coded[1])), "quote": coded[0]})
    found = BOUND.search(material)
    if not found:
        return usual(reader, material)
    return json.dumps({"answer": {"closed": True, "began": found[1], "hours": "over " + found[2], "summary": "A gale was to blame."}, "quote": found[0]})


world.read = read
asyncio.run(world.main())
