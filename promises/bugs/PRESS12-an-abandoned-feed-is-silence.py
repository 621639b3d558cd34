from kit.papers import CONTROL, LAUNCH, OTHER_NEWS, READS_LAUNCH, check, finish, market, model, one_odd, paper


# One paper stopped building its feed in March 2025, as the feed itself says. Its report of June 2026 is on its site.
def abandoned(base):
    items = "".join(
        "<item><title>%s</title><link>%s/news/%s</link><pubDate>Fri, 14 Mar 2025 0%d:10:00 GMT</pubDate></item>" % (slug.replace("-", " "), base, slug, 9 - n) for n, slug in enumerate(OTHER_NEWS)
    )
    feed = '<?xml version="1.0"?><rss version="2.0"><channel><title>News</title><lastBuildDate>Fri, 14 Mar 2025 09:10:00 GMT</lastBuildDate>%s</channel></rss>' % items
    return {**paper(base, LAUNCH), **({} if CONTROL else {"/feed.xml": feed})}


got = market(one_odd(abandoned, LAUNCH), model(READS_LAUNCH))
check(got.outcome != "denied", "no No on the word of a feed that ended 15 months before the market opened", got)
finish()
