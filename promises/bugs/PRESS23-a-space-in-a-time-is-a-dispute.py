from kit.papers import CONTROL, article, check, finish, model, port_closure, reads


# The prompt shows "YYYY-MM-DDThh:mm+hh:mm" beside "YYYY-MM-DD +hh:mm", and then speaks of "the offset" after its weeks and months.
# This model blends those forms. If it is told that its reply could not be used, it writes the right one.
def closure(prompt, line):
    slipped, right = ("2026-06-08 06:00 +02:00", "2026-06-08T06:00+02:00") if "06:00" in line else ("week of 2026-06-08 +02:00", "week of 2026-06-08")
    return {"closed": True, "began": right if CONTROL or "could not be used" in prompt.note else slipped, "hours": 53, "summary": "A closure of 53 hours."}


provider = model(reads({"was closed": closure}))
for when in ("from 06:00 on Monday 8 June 2026", "last week"):
    page = article("Gale at Tarn", "The Danish port of Tarn was closed for 53 hours %s." % when, published="2026-06-16T10:10:00Z")
    got = port_closure(page, provider, cover_from="2026-01-01T00:00:00Z")
    check(got.paid == 1000, '1000 for "%s", at once or after one repair' % when, got)
finish()
