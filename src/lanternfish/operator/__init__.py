"""What a relay's operator controls: its monthly quota, port mapping and metrics."""
