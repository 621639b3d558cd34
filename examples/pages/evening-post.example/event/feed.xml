<?xml version="1.0"?>
<feed xmlns="http://www.w3.org/2005/Atom">
<entry><title>Crowds cross the Orvik bridge</title><link href="http://evening-post.example/event/news/bridge-opens"/><updated>2025-10-19T09:00:00Z</updated></entry>
<entry><title>A new editor for the paper</title><link href="http://evening-post.example/event/news/new-editor"/><updated>2023-03-01T09:00:00Z</updated></entry>
</feed>
