mod channels;
mod layers;
mod payments;
mod phones;
mod servers;
