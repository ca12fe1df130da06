# Where the time goes

**Question for many machines.** How long do 400 real trainers with real agents need for tuned DiLoCo's loss on `scale`, does the simulator predict that time within 10%, and in which phases is it spent?
400 members need 80 GB and an unloaded clock, which one shared machine of 32 cores does not offer.
