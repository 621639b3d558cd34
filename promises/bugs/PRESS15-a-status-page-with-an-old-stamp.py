from kit.papers import CONTROL, article, check, finish, model, port_closure, reads

# A standing page of a site builder. Its markup says when the page was made and last edited by hand. Its notice comes from elsewhere, and is current.
stamps = '<script type="application/ld+json">{"@graph":[{"@type":"WebPage","datePublished":"2021-03-02T10:10:00+00:00","dateModified":"2023-05-02T10:10:00+00:00"}]}</script>'
board = article("Port status", "The Danish port of Tarn was closed for 53 hours from 06:00 on Monday 8 June 2026.", "All berths are open again.", head="" if CONTROL else stamps)
provider = model(reads({"was closed": {"closed": True, "began": "2026-06-08T06:00+02:00", "hours": 53, "summary": "A closure of 53 hours."}}))
got = port_closure(board, provider, cover_from="2026-01-01T00:00:00Z")
check(got.paid == 1000, "1000, since three named pages date the closure in full", got)
finish()
