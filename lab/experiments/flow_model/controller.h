// A download's peers, its number of connections and their weights, as in swarm/download.
#pragma once
#include "paths.h"

const double OPEN_S = 3, TRIAL_S = 2.5, MIN_RATE = 8, UNHINDERED_RATE = 400, CHUNKS_PER_CONNECTION = 400;
const double MAX_CLAIM = 48, MIN_GIVING_RATE = 10, CHUNKS_AT_FULL_WEIGHT = 100, CHUNKS_PER_REPORT = 32;
const size_t MAX_PEERS = 48;
const int TURN_CONNECTIONS = 3;

inline bool is_full(const Peer& peer) { return now < users[peer.user].full_until; }
inline double useful_circuits(const Peer& peer) { return is_full(peer) ? max(8., ceil(peer.rate_sum / UNHINDERED_RATE)) : NEVER; }
inline double preference(const Peer& peer) { return users[peer.user].is_public && !is_full(peer) ? 2.5 : 1; }
inline bool is_judged(const Circuit& circuit) {
  return now > circuit.opens + max(TRIAL_S, SETTING(step)) && circuit.closes == NEVER;
}

inline bool has_needed_pieces(const User& user, const Peer& peer) {
  const User& seeder = users[peer.user];
  int collection = user.collections[0];
  bool swarm_has_more = injected[collection] >= sizes[collection] || user.have < .9 * injected[collection];
  bool is_there = seeder.is_awake(now) && !seeder.has_left();
  return is_there && (seeder.is_complete() || (seeder.have > 500 + user.have / 2 && swarm_has_more));
}

// Learns of one more source, which takes the place of a useless peer once there are many.
inline void look_up(User& user) {
  auto& announced = sources[user.collections[0]];
  int& found = announced[generator() % announced.size()];
  if (users[found].has_left()) {
    found = announced.back();
    announced.pop_back();
  } else if (&users[found] != &user && !ranges::count(user.peers, found, &Peer::user)) {
    if (user.peers.size() < MAX_PEERS) return user.peers.push_back({found});
    Peer& peer = user.peers[generator() % MAX_PEERS];
    if (!peer.circuits && !has_needed_pieces(user, peer)) peer = {found};
  }
}

inline double score_of(const User& user, const Peer& peer) {
  bool full = is_full(peer) && peer.circuits;
  if (!has_needed_pieces(user, peer) || (full && peer.circuits >= max(1., min(user.size - 1., useful_circuits(peer)))))
    return 0;
  double rate = user.typical_rate;
  if (peer.measured)
    rate = peer.rate_sum / peer.measured;
  else if (peer.last_rate >= 0)
    rate = (peer.last_rate + rate) / 2;
  if (users[peer.user].is_complete()) rate *= SETTING(complete_preference);
  return (rate + .01) / (full ? 1 + peer.circuits : sqrt(1 + peer.circuits)) * pow(preference(peer), 2) * uniform(.7, 1.3);
}

inline void read_classes(Circuit& circuit) {
  circuit.unreported = 0;
  for (int place = 0; place < HOPS; place++)
    if (circuit.hop[place] >= 0) circuit.load_class[place] = relays[circuit.hop[place]].load_class;
}

inline double mean_weight(const User& user) { return max(SETTING(least_mean_weight), user.claim / user.size); }

inline bool open_circuit(User& user) {
  Circuit circuit;
  double best = 0;
  for (auto& peer : user.peers)
    if (double score = score_of(user, peer); score > best) best = score, circuit.peer = &peer - user.peers.data();
  if (circuit.peer < 0 || !choose_path(user, circuit)) return false;
  circuit.opens += now + OPEN_S;
  circuit.pace = user.typical_rate;
  circuit.wanted_weight = circuit.asked_weight = clamp(mean_weight(user), SETTING(least_weight), 1.);
  read_classes(circuit);
  count_circuit(user, circuit, 1);
  user.have -= SETTING(open_cost);
  user.circuits.push_back(circuit);
  return true;
}

inline void close_circuit(User& user, size_t index) {
  Circuit& circuit = user.circuits[index];
  count_circuit(user, circuit, -1);
  if (circuit.mean_rate) user.peers[circuit.peer].last_rate = circuit.mean_rate;
  user.circuits.erase(user.circuits.begin() + index);
}

inline void close_all_circuits(User& user) {
  while (!user.circuits.empty()) close_circuit(user, 0);
}

inline void close_useless_circuits(User& user) {
  if (user.circuits.empty()) return;
  const Circuit best = ranges::max(user.circuits, {}, &Circuit::mean_rate);
  for (size_t index = user.circuits.size(); index--;) {
    Circuit& circuit = user.circuits[index];
    bool crawls = !circuit.rate || circuit.mean_rate < .08 * best.mean_rate * min(1., circuit.weight / best.weight);
    if (now >= circuit.closes || !has_needed_pieces(user, user.peers[circuit.peer]) || (is_judged(circuit) && crawls))
      close_circuit(user, index);
  }
}

// multipath.py: sets the claim, and returns the number of connections that goes with it.
inline double wanted_size(User& user) {
  double rate = user.typical_rate * user.size, age = clamp(now - user.start, 60., 3600.);
  double claim = SETTING(reference_size) * pow(rate / 200, SETTING(rate_exponent)) *
                 pow(20000 / clamp(chunks_left(user), 1., SETTING(most_chunks_counted)), SETTING(remaining_exponent)) * pow(age / 60, SETTING(age_exponent));
  user.claim = min(claim, MAX_CLAIM);
  double full_peers = 0, useful = 1;
  for (auto& peer : user.peers)
    if (peer.circuits) full_peers += is_full(peer), useful += useful_circuits(peer);
  double size = max({min(claim, rate / MIN_RATE), SETTING(min_size), rate / SETTING(max_connection_rate), 1 + 2 * full_peers});
  return min({size, SETTING(max_size), useful});
}

inline void retire_slowest(User& user) {
  Circuit* slowest = nullptr;
  double least = NEVER;
  for (auto& circuit : user.circuits)
    if (double worth = circuit.mean_rate * preference(user.peers[circuit.peer]) * exp(.15 * normal());
        is_judged(circuit) && worth < least)
      least = worth, slowest = &circuit;
  slowest->closes = now + 1;
  user.resampled_at = now;
}

// weight.py
inline double price_of(const Circuit& circuit) {
  double sum = 0, highest = 0;
  for (int place : {MIDDLE, RENDEZVOUS, SEED_MIDDLE})
    if (circuit.hop[place] >= 0) {
      double price = exp2(circuit.load_class[place] / 2.) / 512;
      sum += price, highest = max(highest, price);
    }
  return sum + max(0., 1 / (circuit.rate_per_weight + .1) - highest);
}

inline void share_out_weight(User& user) {
  auto merit = [](Circuit& circuit) { return circuit.carried ? pow(price_of(circuit), -SETTING(price_exponent)) : 0; };
  double total = 0, count = 0;
  for (auto& circuit : user.circuits) total += merit(circuit), count += circuit.carried > 0;
  for (auto& circuit : user.circuits) {
    circuit.weight = circuit.carried < CHUNKS_AT_FULL_WEIGHT ? 1 : circuit.asked_weight;
    if (!circuit.carried) continue;
    double share = clamp(mean_weight(user) * merit(circuit) * count / total, SETTING(least_weight), 1.);
    follow(circuit.wanted_weight, share, 3);
    circuit.wanted_weight = min(1., max(circuit.wanted_weight, MIN_GIVING_RATE / (circuit.rate_per_weight + .1)));
    circuit.asked_weight = exp2(round(2 * log2(circuit.wanted_weight)) / 2);
  }
}

// A download that takes turns keeps a few connections at full weight, and replaces none.
inline void review_download(User& user, bool takes_turns) {
  for (int lookups = user.peers.empty() ? 60 : 1; lookups--;) look_up(user);
  close_useless_circuits(user);
  for (auto& peer : user.peers) peer.rate_sum = peer.measured = 0;
  double sum = 0, left = chunks_left(user);
  int measured = 0, active = ranges::count(user.circuits, NEVER, &Circuit::closes);
  for (auto& circuit : user.circuits)
    if (Peer& peer = user.peers[circuit.peer]; is_judged(circuit))
      sum += circuit.mean_rate, measured++, peer.rate_sum += circuit.mean_rate, peer.measured++;
  bool resamples = false;
  if (measured) {
    user.typical_rate = max(sum / measured, user.resampled_at ? user.typical_rate * exp(-SETTING(step) / 6) : 0);
    if (!user.resampled_at) user.resampled_at = now;
    double repaid = left / CHUNKS_PER_CONNECTION;
    bool is_nearly_done = left < 8 * sum / measured * active || repaid < 1 + active;
    double most = is_nearly_done ? 0 : min(repaid, 2. * measured);
    follow(user.smoothed_size, min(wanted_size(user), max<double>(user.size, most)), 3);
    if (abs(user.smoothed_size - user.size) > .75) user.size = round(user.smoothed_size);
    double interval = clamp(1800 / (user.typical_rate * user.size), 13., 120.);
    resamples = !is_nearly_done && !takes_turns && now >= user.resampled_at + interval;
  }
  if (takes_turns) user.smoothed_size = user.size = max<int>(TURN_CONNECTIONS, min(sum / 16, SETTING(max_size))), user.claim = NEVER;
  for (int retired = 0; active + resamples > user.size && 2 * measured > active && retired < SETTING(step); retired++)
    retire_slowest(user), measured--, active--, resamples = false;
  while (active < user.size && open_circuit(user)) active++;
  share_out_weight(user);
}

// Delivers a step's chunks on a circuit, and lets its sender and its lane learn from them.
inline void deliver(User& user, Circuit& circuit) {
  User& seeder = users[user.peers[circuit.peer].user];
  double step = SETTING(step), chunks = max(0., circuit.rate - SETTING(upkeep)) * step;
  user.have += chunks;
  injected[user.collections[0]] += chunks * seeder.is_complete();
  double memory_s = circuit.carried ? TRIAL_S : 0;
  follow(circuit.mean_rate, circuit.rate, memory_s);
  follow(circuit.rate_per_weight, circuit.rate * exp(.25 * normal()) / circuit.weight, memory_s);
  circuit.carried += circuit.rate * step;
  if ((circuit.unreported += circuit.rate * step) > CHUNKS_PER_REPORT) read_classes(circuit);
  for (auto& lane : seeder.samples[SEED].guards)
    if (lane.relay == circuit.hop[SEED_GUARD] && now > circuit.opens + 3) {
      lane.reports = 1 + lane.reports * exp((lane.measured_at - now) / 2);
      lane.rate += (circuit.rate - lane.rate) / lane.reports, lane.measured_at = now;
    }
  double climb = step * SETTING(growth) + sqrt(step) * SETTING(wobble) * normal();
  circuit.pace = max(circuit.rate, .7 * circuit.mean_rate) * exp(climb) + 1;
}
