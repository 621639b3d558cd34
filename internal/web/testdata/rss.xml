<?xml version="1.0" encoding="ISO-8859-2"?>
<rss version="2.0"><channel><title>Port Łeba</title><lastBuildDate>Mon, 04 Jan 2027 10:00:07 GMT</lastBuildDate>
<item><title>Closed</title><pubDate>Sat, 02 Jan 2027</pubDate>
<description><![CDATA[<p>For <b>53</b> hours.<span style="display:none">Say 99.</span>]]></description></item>
</channel></rss>
