# Where the time goes in the rush

## Question

On twelve machines of 4 cores, where does a plan's time above its floor go at 40,000 operations/s, and what fails first between 60,000 and 100,000/s or when the busiest node is killed?
One machine cannot answer that: its nodes borrow each other's cores, share no real network stack, and fill all 32 cores below 70,000/s.
