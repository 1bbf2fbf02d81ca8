"""What a forwarded cell costs a production relay. `__main__.py` gives the usage."""
