"""A payer appeals a true payout with links to a correction, and those fail for a while."""

from kit import log as rig
from kit.log import book, now


async def appeal_with_links(net, c, how, readers, seconds):
    """Returns the result. The links fail as `how` for those readers, for so long, and then load."""
    t = rig.Trial(c, "")
    [policy] = await t.policies("news_brief")  # Its patience is 12 s.
    links = [f"{site}/news/2/port" for site in t.sites]
    await t.report(book.closure(t.began, 55), now() - 3 * book.DAY)
    q = await c.until(await t.ask(policy), "accepted")
    correction = book.closure(t.began, 31)
    await c.publish(t.subject, correction, {url: book.page(t.subject, correction, now() - book.DAY) for url in links})
    down = [] if rig.CONTROL else [f"{url} at {v}" for v in readers for url in links]
    await net.tell({"down": dict.fromkeys(down, how)})
    if not await c.appeal(q, "acme", links):
        raise rig.Broken("the appeal was not taken")
    await c.until(q, "final", seconds)
    await net.tell({"down": dict.fromkeys(down)})
    return await c.until(q, "final")
