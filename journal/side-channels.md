# Side channels that give a guard away

A peer with a link and one relay sees a hidden seeder's middles within seconds. At 79e9ced three attacks led on
from there to its guards, in 79 to 156 s.
