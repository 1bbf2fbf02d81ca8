# Switching each rule off

`python -m experiments.rules_off` plays a workload without one of the swarm's rules. Two showed no gain and prevented no attack, and are
gone: try-outs for new connections, and early reports of the last losses of a piece.
