<?xml version="1.0"?>
<feed xmlns="http://www.w3.org/2005/Atom">
<entry><title>Orvik reopens after the gale</title><link href="http://evening-post.example/port/news/orvik-reopens"/><updated>2025-11-08T09:00:00Z</updated></entry>
<entry><title>Selby shut, says a skipper</title><link href="http://evening-post.example/port/news/selby-shut"/><updated>2025-11-06T09:00:00Z</updated></entry>
<entry><title>A new editor for the paper</title><link href="http://evening-post.example/port/news/new-editor"/><updated>2023-03-01T09:00:00Z</updated></entry>
</feed>
