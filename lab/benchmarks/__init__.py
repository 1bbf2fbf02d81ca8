"""Programs that each measure one part of the production code. README.md lists them."""
