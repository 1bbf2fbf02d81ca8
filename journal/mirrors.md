# Mirrors that follow demand
