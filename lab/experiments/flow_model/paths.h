// The choice of a connection's relays, as in directory/client and rendezvous/client/free_hops.py.
#pragma once
#include "network.h"

const double DUTY = .2, LEAST_FREE = .1, SPARE_AFTER_S = 25, REDRAW_CHUNKS = 8, REDRAW_S = .6;

struct Pool {  // relays to draw from by weight
  vector<int> ids;
  vector<double> totals;
  void add(int id, double weight) {
    ids.push_back(id);
    totals.push_back(weight + (totals.empty() ? 0 : totals.back()));
  }
  int draw() const { return ids[ranges::lower_bound(totals, uniform() * totals.back()) - totals.begin()]; }
};

inline Pool guard_pool[2], lane_pool, free_pool[3];
inline double listed_mbit;

// The fastest relays of a side that hold `part` of its capacity. They are charged with a fifth of all traffic.
inline Pool assign_duty(int side, double part, size_t fewest) {
  vector<int> ids;
  double total = 0, sum = 0;
  for (size_t id = 0; id < relays.size(); id++)
    if (relays[id].listed && (side == ANY || relays[id].side == side)) ids.push_back(id), total += relays[id].mbit;
  ranges::sort(ids, greater(), [](int id) { return relays[id].mbit; });
  Pool pool;
  for (int id : ids)
    if (pool.ids.size() < fewest || sum <= part * total) pool.add(id, relays[id].mbit), sum += relays[id].mbit;
  for (int id : pool.ids) relays[id].duty += relays[id].mbit / sum * listed_mbit * DUTY;
  return pool;
}

inline void weigh_relays() {
  listed_mbit = 0;
  for (auto& relay : relays) relay.duty = 0, listed_mbit += relay.listed * relay.mbit;
  guard_pool[SEED] = assign_duty(SEED, .8, 6);
  guard_pool[DOWNLOAD] = assign_duty(DOWNLOAD, .9, 6);
  lane_pool = assign_duty(ANY, .7, 12);
  for (auto& pool : free_pool) pool = {};
  for (size_t id = 0; id < relays.size(); id++)
    if (auto& relay = relays[id]; relay.listed)
      for (int side : {relay.side, int(ANY)})
        free_pool[side].add(id, max(relay.mbit - relay.duty, LEAST_FREE * relay.mbit));
}

inline bool is_usable(const Guard& guard) { return works(guard.relay) && (guard.middle < 0 || works(guard.middle)); }

inline void draw_middle(Guard& guard, bool is_tested) {
  do guard.middle = lane_pool.draw();
  while (guard.middle == guard.relay || (is_tested && !works(guard.middle)));
}

inline bool draw_guard(vector<Guard>& guards, Side side, bool is_tested) {
  for (int tries = 0; tries < 200; tries++) {
    int id = guard_pool[side].draw();
    if ((is_tested && !works(id)) || ranges::count(guards, id, &Guard::relay)) continue;
    guards.push_back({id});
    if (side == SEED) draw_middle(guards.back(), is_tested);
    return true;
  }
  return false;
}

// Only the list replaces a guard or a middle, but for two spares.
inline void review_sample(GuardSample& sample, Side side) {
  auto& guards = sample.guards;
  auto is_listed = [](Guard& guard) { return relays[guard.relay].listed; };
  auto is_whole = [&](Guard& guard) { return is_listed(guard) && (guard.middle < 0 || relays[guard.middle].listed); };
  while ((guards.size() < 6 || ranges::count_if(guards, is_listed) < 4) && draw_guard(guards, side, false));
  for (auto& guard : guards)
    if (is_listed(guard) && !is_whole(guard) && ranges::count_if(guards, is_whole) < 3) draw_middle(guard, false);
  bool is_stranded = ranges::count_if(guards, is_usable) < (side == SEED ? SETTING(spare_below) : 1);
  sample.stranded_at = is_stranded ? min(sample.stranded_at, now) : NEVER;
  if (now > sample.stranded_at + SPARE_AFTER_S && sample.adopted < 2) sample.adopted += draw_guard(guards, side, true);
}

// pinned_loads.py and lanes.py
inline double share_of(const Guard& guard, const vector<Guard*>& in_use) {
  vector<int> loads;
  double fastest = 0, share = 1;
  for (Guard* other : in_use) {
    if (other->load_class >= 0) loads.push_back(other->load_class);
    if (other->measured_at > guard.measured_at - 20) fastest = max(fastest, other->rate);
  }
  ranges::sort(loads);
  if (SETTING(pinned_classes) && loads.size() > 1)
    share = max(.125, pow(.5, max(0, guard.load_class - loads[1]) * exp((guard.heard_at - now) / 60)));
  if (guard.reports && fastest) share *= pow(1 - (1 - guard.rate / fastest) * exp((guard.measured_at - now) / 20), 2);
  return share;
}

// Returns the user's best guard or lane for one more circuit.
inline Guard* best_guard(User& user, Side side) {
  review_sample(user.samples[side], side);
  vector<Guard*> in_use;
  for (auto& guard : user.samples[side].guards)
    if (is_usable(guard) && in_use.size() < (side == SEED ? SETTING(seed_guards) : 3)) in_use.push_back(&guard);
  Guard* best = nullptr;
  double best_score = -1;
  for (Guard* guard : in_use) {
    double mbit = relays[guard->relay].mbit, score = side == SEED ? min(mbit, relays[guard->middle].mbit) : sqrt(mbit);
    score *= share_of(*guard, in_use) / (1 + 2 * guard->circuits) * uniform(1, 1.25);
    if (score > best_score) best_score = score, best = guard;
  }
  if (best) best->load_class = relays[side == SEED ? best->middle : best->relay].load_class, best->heard_at = now;
  return best;
}

inline int circuits_through(const User& user, int relay) {
  int circuits = 0;
  for (auto& circuit : user.circuits) circuits += count(&circuit.hop[GUARD], &circuit.hop[SEED_MIDDLE], relay);
  return circuits;
}

inline int draw_free_hop(const Pool& pool, const User& user, int other, int another) {
  for (int tries = 0; tries < 60; tries++) {
    int id = pool.draw();
    if (id == other || id == another || !works(id)) continue;
    double part = (1 + 3. * user.circuits.size() * relays[id].mbit / listed_mbit) / (1 + circuits_through(user, id));
    if (tries > 30 || uniform() < part * part) return id;
  }
  return pool.draw();
}

// middle_sets.py
inline int draw_free_middle(User& user, int guard, int last) {
  int id = draw_free_hop(free_pool[ANY], user, guard, last);
  if (ranges::count(user.middles, id)) return id;
  if (user.middles.size() < min(64., 32 + (now - user.start) / 1200)) return user.middles.push_back(id), id;
  Pool known;
  for (int middle : user.middles)
    if (works(middle) && middle != guard && middle != last) known.add(middle, 1 / pow(1. + circuits_through(user, middle), 2));
  return known.ids.empty() ? id : known.draw();
}

// Notes the classes of a path's hops from `first` on, and returns the first to draw again, or GUARD for none.
inline int first_to_redraw(User& user, const array<int, HOPS>& hop, int first) {
  int redrawn = GUARD;
  for (int place : {RENDEZVOUS, MIDDLE}) {
    auto& drawn = user.drawn_classes[place];
    int load = relays[hop[place]].load_class;
    if (place >= first) drawn.push_back(load);
    if (drawn.size() > 9) drawn.erase(drawn.begin());
    double usual = round(accumulate(drawn.begin(), drawn.end(), 0.) / drawn.size());
    if (usual < min<double>(load, SETTING(overloaded_class))) redrawn = place;
  }
  return redrawn;
}

inline void choose_free_hops(User& user, Circuit& circuit, Side side) {
  auto hop = circuit.hop;
  pair least = {99, 99};
  for (int redraws = 0, first = MIDDLE; redraws <= SETTING(redraws) && first != GUARD; redraws++) {
    hop[RENDEZVOUS] = draw_free_hop(free_pool[side], user, hop[GUARD], first == MIDDLE ? -1 : hop[MIDDLE]);
    if (first == MIDDLE) hop[MIDDLE] = draw_free_middle(user, hop[GUARD], hop[RENDEZVOUS]);
    auto [low, high] = minmax(relays[hop[MIDDLE]].load_class, relays[hop[RENDEZVOUS]].load_class);
    if (pair(high, low) < least) least = {high, low}, circuit.hop = hop;
    if (redraws) user.have -= REDRAW_CHUNKS, circuit.opens += REDRAW_S;
    first = first_to_redraw(user, hop, first);
  }
}

inline bool choose_path(User& user, Circuit& circuit) {
  User& seeder = users[user.peers[circuit.peer].user];
  Guard* guard = best_guard(user, DOWNLOAD);
  if (!guard) return false;
  circuit.hop[GUARD] = guard->relay;
  if (!seeder.is_public) {
    Guard* lane = best_guard(seeder, SEED);
    if (!lane) return false;
    circuit.hop[SEED_GUARD] = lane->relay;
    circuit.hop[SEED_MIDDLE] = lane->middle;
  }
  bool knows_public = ranges::any_of(user.peers, [](Peer& peer) { return users[peer.user].is_public; });
  choose_free_hops(user, circuit, knows_public ? SEED : ANY);
  return true;
}

inline void count_circuit(User& user, const Circuit& circuit, int change) {
  Peer& peer = user.peers[circuit.peer];
  peer.circuits += change;
  for (auto& guard : user.samples[DOWNLOAD].guards) guard.circuits += change * (guard.relay == circuit.hop[GUARD]);
  for (auto& lane : users[peer.user].samples[SEED].guards) lane.circuits += change * (lane.relay == circuit.hop[SEED_GUARD]);
}
