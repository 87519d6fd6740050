mod channels;
mod credit;
mod layers;
mod payments;
mod phones;
mod servers;
