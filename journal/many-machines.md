# What broke on many machines

The figures are in [performance-history.md](performance-history.md#on-many-machines), and the commands in
[docs/lab.md](../docs/lab.md). This is what the first runs taught, in order. The later runs, with full relays, are in
[fifth-of-the-peak.md](fifth-of-the-peak.md).

## How to put 43,000 nodes on 100 machines

The links had to be emulated without root, so that the demo could use the same code. A relay in front of each
node would double the packets. So each node holds its own datagrams back, in a stand-in for the driver's socket
(`lab/access.py`), using the simulator's queues and routes.

Users could have shared processes, but that needs a second driver, and then the production one is not what is
measured. A forked node costs 9 MB of private memory with 30 relays listed and about 13 MB with 3,000, so every
user got a process.

The price of emulating in user space is that a late process looks like a queue in the modem. The first
rehearsal, on a machine that was already 97% busy, finished 0 of 22 downloads: relays that sent at 5% of their
rate saw delay, cut their uplinks from 6 MB/s to 42 kB/s, refused circuits, and could no longer afford
handshakes. A volunteer's busy machine would do the same, so the uplink estimator now distrusts delay that it cannot
have caused. Reports carry `lateness` so that such runs can be recognised.

## Too many newcomers

With 3,000 relays, 39,600 users with no list arrived at about 175 a second. Three authorities of 100 Mbit/s can
serve at most about 170. They did not slow down, they collapsed: answers waited longer than the askers'
patience, so everything was asked for again, each authority dropped over a million cells, and no list was
signed for 43 periods. Worse, one that had vouched for 3,000 relays vouched for 921, because it took its own
overload for their silence.

| change | result |
|---|---|
| An authority with 0.15 s of queue answers BUSY to new transfers, and askers back off. | `tests/directory/test_rush.py`: the longest queue fell from 46 s to 0.9 s, and the bytes sent from 4.8 to 1.8 times the lists'. On 28 machines the authorities kept signing through three minutes of the same rush. Then the waiting crowd's handshakes swamped them, and 80 s after the last idle user arrived about a fifth still had no list. |
| One who was turned away asks one authority a round, not three, and waits up to two minutes. | 1.5 times the lists' bytes in that test. With link tables and handshake limits scaled down too, 1.64 against 2.25, but that model did not reproduce the collapse. **Not tried again on real machines.** |
| Probes slow down while the authority is overloaded, or most of them fail. | In the full run the authority that was examined still vouched for 2,997 relays after 50 s of overload. |

The later runs give idle users a recent list to begin with. That is closer to life, where 40,000 users are not
all new within four minutes, but it goes round the problem: a rush of more than about 150 newcomers a second is
not known to be survived. Having a busy authority refer newcomers to relays would lift the limit. It was left
out because the newcomer would contact a relay that is not one of its guards.

## A downloader that drowned itself

In the full run 22 of 2,090 downloads stopped for good. All had uplinks of 0.4-1 Mbit/s, and 19 were among the
60 such users behind the partition. When nothing arrives, a download invites every seeder that it knows, 16 a
second. With a hundred seeders known, that is several times what such an uplink can send. The invitations were
late, so they were repeated; requests for data waited behind them, so nothing arrived; and so it went on, with
16,000 cells queued. No smaller test had both a thin uplink and a large swarm.

In the simulator (130 seeders, 0.4 Mbit/s up, a 40 s cut) one seed of two did the same: 110 s after the cut it had
verified nothing and had 10,926 cells queued. Now no stall-recovery circuit or spare circuit is begun while the uplink
is 0.25 s behind, and a CREATE is not repeated while its last copy is still waiting. The same seed had verified 24 MiB
by then. `tests/swarm/upload/test_thin_uplink.py` fails without the change.

## Still wrong then

The first two, and the rush, were taken up in [honest-crowds.md](honest-crowds.md).

- **Honest seeders outbid each other.** A ring relay has 64 places for a collection, and a seeder started with `share`
  stays above the median bid. When such seeders hold most of the places, each raises the others' price to the limit. The
  876 seeders of the full run used 143 cores at the peak, and about 200 once they had next to nothing left to send. A
  seeder cannot tell honest rivals from a flood, and giving up sooner helps the flood, so this needs a design and not a
  constant.
- **An authority on a busy machine.** At 80% CPU the authorities' uplink estimators cut their uplinks to a quarter, and
  the relays' own requests for each new list, which are never turned away, filled the rest. No list was signed
  for at least 50 s. A test network signs every 3 s and a real one every 10 minutes, so real authorities have
  far less of this to do, but give an authority a machine of its own.
- **Ratios below 1 flatter.** The ideal lets a downloader seed only once it has finished. Here 70% seed from
  their first piece, which is most of the supply.

## The full load on half the cores

With those fixed, we tried 2,020 downloads on 100 machines of four cores, where the first run had eight. A rehearsal on
six such machines, with 180 relays, had carried the same load for each machine at 84% of its processors.

**It collapsed in its first two minutes, before any fault.** On the five machines that we examined, verified bytes fell
from 6 to 2 MB/s, where we expected 23, while the processors were over 90% busy. The rehearsal misled us, because among
180 relays nearly every link is open already. Among 3,000, nearly every new circuit needs new links: the relays that we
looked at had 900-1,500 after two minutes. Late processes missed each other's answers, so links were given up. Relays
cut their uplinks and refused most circuits. Downloads with nothing arriving then built circuits as fast as they may,
which is the dearest thing that they can ask of a relay.

In life a relay has a processor to itself, and the ones that we looked at were using about a tenth of one. But the loop
is real, and **it is not fixed: a user does not slow down when most of its circuits are refused.** It backs off only for
its own uplink. The obvious cure, a pause that grows with the share of refusals, also lets a flooded ring relay slow its
visitors, so it has to be designed against the attacks in [floods.md](floods.md). We stopped the run at about 150 s, so
we do not know whether it would have recovered, nor whether the earlier code would have done better on so few cores.
[A budget for retries](retry-budget.md) was added later.

The same machines then carried 900 downloads, with all 3,000 relays and 40,000 users, through every fault and with no
help.
