<?xml version="1.0"?>
<feed xmlns="http://www.w3.org/2005/Atom">
<entry><title>Ferry fares rise</title><link href="http://open-data.example/event/news/tolls"/><updated>2025-09-01T09:00:00Z</updated></entry>
<entry><title>A new editor for the paper</title><link href="http://open-data.example/event/news/new-editor"/><updated>2023-03-01T09:00:00Z</updated></entry>
</feed>
