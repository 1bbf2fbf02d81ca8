# One controller for a download's connections
