<?xml version="1.0"?>
<feed xmlns="http://www.w3.org/2005/Atom">
<entry><title>Ships wait off Orvik</title><link href="http://town-crier.example/port/news/8841"/><updated>2025-11-07T09:00:00Z</updated></entry>
<entry><title>A new editor for the paper</title><link href="http://town-crier.example/port/news/new-editor"/><updated>2023-03-01T09:00:00Z</updated></entry>
</feed>
