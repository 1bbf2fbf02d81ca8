# Fast lines

What does a cell cost a fast seeder and a fast downloader, and what removes it?
