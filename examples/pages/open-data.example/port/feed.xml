<?xml version="1.0"?>
<feed xmlns="http://www.w3.org/2005/Atom">
<entry><title>Dredging planned at Tarn</title><link href="http://open-data.example/port/news/dredging"/><updated>2025-11-02T09:00:00Z</updated></entry>
<entry><title>A new editor for the paper</title><link href="http://open-data.example/port/news/new-editor"/><updated>2023-03-01T09:00:00Z</updated></entry>
</feed>
