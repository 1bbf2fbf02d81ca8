# Pooling

Relays shared equally among circuits, so a connection that crossed three full relays got as much as one that crossed one. A download now
gives way on its dearer paths, down to a quarter of the weight (`swarm/download/weight.py`). In the flow model, that and a slight preference for older
downloads take the median on a twentieth of the target from 1.59 to about 1.5, and p95 from 2.11 to 2.0. Weights that could also rise gained twice as much
on uneven days, and failed the attack test.
